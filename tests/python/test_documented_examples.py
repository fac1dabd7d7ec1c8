"""The worked examples of the format pages, read from the pages themselves."""

import json
import re

import pytest

from independent_verifier import keys, log_tree, records
from independent_verifier.borsh import encode_value
from independent_verifier.primitives import VerificationError
from independent_verifier.saved_check import verify_saved_check
from independent_verifier.state_tree import Query, verify_queries
from local_cluster import REPOSITORY


def read_example(page):
    return (REPOSITORY / "docs" / "reference" / page).read_text().split("## Example")[1]


def test_state_tree_example_is_valid_and_every_bit_matters():
    blocks = re.findall(r"```text\n(.*?)```", read_example("state-tree.md"), re.DOTALL)
    root, presence, absence = map(bytes.fromhex, blocks)
    present, absent = b"\x10" + bytes(65), b"\x90" + bytes(65)
    for key, proof, expected in [(present, presence, [(present, b"a")]), (absent, absence, [])]:
        query = Query(key, key, 1)
        assert verify_queries(root, [query], proof) == {query: expected}
        for bit_index in range(8 * len(proof)):
            tampered = (int.from_bytes(proof) ^ 1 << bit_index).to_bytes(len(proof))
            with pytest.raises(VerificationError):
                verify_queries(root, [query], tampered)


def test_log_tree_example_is_valid():
    old_root, root = map(bytes.fromhex, re.findall("[0-9a-f]{64}", read_example("log-tree.md")))
    a, b, c, d, e, f, g = (log_tree.hash_leaf(bytes([letter])) for letter in b"abcdefg")
    ab, efg = log_tree.hash_children(a, b), log_tree.hash_children(log_tree.hash_children(e, f), g)
    log_tree.verify_inclusion(b"c", 2, 7, root, [d, ab, efg])
    log_tree.verify_consistency(3, old_root, 7, root, [c, d, ab, efg])
    log_tree.verify_leaves([(2, b"c"), (5, b"f")], 7, root, [ab, d, e, g])
    with pytest.raises(VerificationError, match="too many hashes"):
        log_tree.verify_inclusion(b"c", 2, 7, root, [a, d, ab, efg])


def test_record_example_has_the_documented_hashes():
    example, alice = read_example("formats.md"), records.User("alice")
    document = keys.get_document_object("report")
    assert document.digest.hex() in example
    assert f"shard {keys.get_shard(document, 64)} of 64" in example
    assert keys.hash_principal(alice).hex() in example
    body = records.DocumentBody("report", [records.Grant(alice, records.Role.EDITOR)])
    write = records.Write(b"\xaa" * 16, 5, records.ExpectedVersion(4), None, None, body)
    leaf = records.Leaf(1, 1000, records.WriteContent(7, write, records.Changed(), 4))
    assert log_tree.hash_leaf(encode_value(leaf)).hex() in example


def test_saved_check_example_is_an_allow():
    pattern = r"\]\((\S+\.json)\).*?`([0-9a-f]{64})`"
    match = re.search(pattern, read_example("formats.md"), re.DOTALL)
    assert match
    path, root_key = match.groups()
    text = (REPOSITORY / "docs" / "reference" / path).read_text()
    saved = json.loads(text)
    result = verify_saved_check(
        text, bytes.fromhex(root_key), b"\1" * 32, saved["document"], saved["principal"]
    )
    assert result.decision == "allowed"
