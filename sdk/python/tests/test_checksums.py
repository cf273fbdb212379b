"""An archive's checksum comes after its last entry, and each way in reads that far."""

import gzip
import io
import os
import tarfile
import urllib.error
import urllib.request

import e2b
import pytest
from docker.errors import APIError
from test_docker import container, docker_host, engine  # noqa: F401

from forkyard import Client, Invalid

# ruff: noqa: F811


def archive():
    plain = io.BytesIO()
    with tarfile.open(fileobj=plain, mode="w") as tar:
        entry = tarfile.TarInfo("file")
        entry.size = 5
        tar.addfile(entry, io.BytesIO(b"right"))
    return plain.getvalue()


def damaged(plain):
    """Nothing but the checksum shows it, as level 0 stores the bytes as they are."""
    return gzip.compress(plain, 0).replace(b"right", b"wrong")


WHOLE = gzip.compress(archive())


def test_dockers_put_archive(container):
    for bad in damaged(archive()), WHOLE[:-4]:
        with pytest.raises(APIError, match="400 Client Error"):
            container.put_archive("/tmp", bad)
    assert container.exec_run("cat /tmp/file").exit_code == 1
    for after in b"", bytes(3), bytes(10240), b"what some tools append":
        container.put_archive("/tmp", WHOLE + after)
        assert container.exec_run(["sh", "-c", "cat /tmp/file; rm /tmp/file"]).output == b"right"


def test_a_builds_add(tmp_path):
    (tmp_path / "Dockerfile").write_text("FROM base\nADD files.tar.gz /\nRUN grep right /file")
    with Client() as yard:
        (tmp_path / "files.tar.gz").write_bytes(damaged(archive()))
        with pytest.raises(Invalid, match="checksum"):
            yard.build_image("added", tmp_path)
        (tmp_path / "files.tar.gz").write_bytes(WHOLE + bytes(3))
        yard.build_image("added", tmp_path)


def test_e2bs_upload_of_a_form():
    form = b'--b\r\nContent-Disposition: form-data; name="file"; filename="/tmp/file"\r\n\r\nright\r\n--b--\r\n'
    with e2b.Sandbox.create() as sandbox:
        headers = {"E2b-Sandbox-Id": sandbox.sandbox_id, "X-Access-Token": sandbox._envd_access_token}
        headers |= {"Content-Encoding": "gzip", "Content-Type": "multipart/form-data; boundary=b"}
        url = os.environ["E2B_SANDBOX_URL"] + "/files"
        with pytest.raises(urllib.error.HTTPError, match="400"):
            urllib.request.urlopen(urllib.request.Request(url, damaged(form + bytes(8192)), headers))
        urllib.request.urlopen(urllib.request.Request(url, gzip.compress(form), headers)).close()
        assert sandbox.files.read("/tmp/file") == "right"
