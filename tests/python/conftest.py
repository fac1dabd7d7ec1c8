import tempfile
import uuid
from pathlib import Path

import pytest

from independent_verifier.certificate import verify_manifest
from independent_verifier.connection import read_hex_file
from local_agent import start_agent
from local_cluster import start_cluster


@pytest.fixture(scope="session")
def cluster():
    """A cluster of two cells. Tests that kill nodes or replace disks start their own."""
    with start_cluster(node_count=10) as running:
        yield running


@pytest.fixture(scope="session")
def manifest(cluster):
    encoded = read_hex_file(cluster.directory / cluster.config["manifest_file"], "manifest")
    return verify_manifest(encoded, cluster.root_key)


@pytest.fixture(scope="session")
def agent(cluster):
    with start_agent(cluster.config_path, "--listen", "127.0.0.1:0") as running:
        yield running


@pytest.fixture
def config_path(cluster):
    """A client configuration with its own head file, and so its own default socket and token."""
    directory = Path(tempfile.mkdtemp(dir=cluster.directory))
    path = directory.with_suffix(".toml")
    text = cluster.config_path.read_text()
    path.write_text(text.replace(cluster.config["head_file"], f"{directory.name}/heads"))
    return path


@pytest.fixture
def document():
    return uuid.uuid4().hex
