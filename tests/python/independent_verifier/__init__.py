"""A second verifier, written from docs/ alone.

It tests the documentation as much as the program. When a format changes, update this package from
the changed page, never from the Rust source.
"""
