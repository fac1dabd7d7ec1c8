import pytest

from independent_verifier.certificate import verify_manifest
from independent_verifier.connection import read_hex_file
from local_cluster import start_cluster


@pytest.fixture(scope="session")
def cluster(tmp_path_factory):
    """A cluster of two cells. Tests that inject faults start their own."""
    with start_cluster(tmp_path_factory.mktemp("shared") / "cluster", node_count=10) as running:
        yield running


@pytest.fixture(scope="session")
def manifest(cluster):
    encoded = read_hex_file(cluster.directory / cluster.config["manifest_file"], "manifest")
    return verify_manifest(encoded, cluster.root_key)
