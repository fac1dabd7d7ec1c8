"""Every relative link in a Markdown file, and every path to docs/ in a source file, resolves."""

import re
from pathlib import Path

from local_cluster import REPOSITORY


def read_prose(path: Path) -> str:
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.DOTALL | re.MULTILINE)


def list_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), re.MULTILINE)
    return {re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-") for heading in headings}


def list_files(*patterns: str) -> list[Path]:
    paths = [path for pattern in patterns for path in REPOSITORY.glob(pattern)]
    assert paths, f"no file matches {patterns}"
    return paths


def test_relative_links_and_anchors_resolve() -> None:
    broken_links = []
    for page in list_files("*.md", "docs/**/*.md", "journal/*.md", "experiments/*.md"):
        for link in re.findall(r"\]\(([^):\s]+)\)", read_prose(page)):
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.relative_to(REPOSITORY)}: {link}")
    assert broken_links == []


def test_documentation_paths_in_source_files_exist() -> None:
    missing_paths = [
        f"{source.relative_to(REPOSITORY)}: {path}"
        for source in list_files("crates/**/*.rs", "tests/python/**/*.py", "examples/*/*.py")
        for path in re.findall(r"docs/[\w/-]+\.md", source.read_text())
        if not (REPOSITORY / path).exists()
    ]
    assert missing_paths == []
