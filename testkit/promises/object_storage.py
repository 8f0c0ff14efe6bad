"""A SeaweedFS server on loopback, as the backup location of local clusters."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from cluster import ClusterLauncher
from transport import send_request, wait_until
from writers import Session

BUCKET = "orthant"
CREDENTIALS = {"accessKey": "test-access-key", "secretKey": "test-secret-key"}
SERVICES = ("s3", "master", "volume", "filer")
OPTIONS = """-s3 -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -s3.port.iceberg=0
    -master.volumeSizeLimitMB=64 -volume.max=64 -volume.minFreeSpace=0"""
PAUSE_SECONDS = 8


@contextmanager
def start_object_storage(program: Path, launcher: ClusterLauncher) -> Iterator[subprocess.Popen[bytes]]:
    """Takes ports from the launcher, and sets its backup location and the environment that its nodes inherit."""
    directory, port = launcher.work_directory / "seaweedfs", launcher.next_port
    launcher.next_port += 2 * len(SERVICES)
    directory.mkdir()
    identities = [
        {"name": "nodes", "credentials": [CREDENTIALS], "actions": ["Read", "Write", "List"]},
        # The check creates the bucket without a signature.
        {"name": "anonymous", "actions": ["Admin"]},
    ]
    (directory / "s3.json").write_text(json.dumps({"identities": identities}))
    command = [str(program), f"-logdir={directory}", "server", f"-dir={directory}", *OPTIONS.split()]
    command += ["-s3.config=s3.json", "-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"]
    for index, service in enumerate(SERVICES):
        command += [f"-{service}.port={port + 2 * index}", f"-{service}.port.grpc={port + 2 * index + 1}"]
    url = f"http://127.0.0.1:{port}"

    def store_object() -> bool:
        send_request(url, f"/{BUCKET}", b"", "PUT")
        return send_request(url, f"/{BUCKET}/first", bytes(100_000), "PUT").status == 200

    with (
        (directory / "output.log").open("ab") as log,
        subprocess.Popen(command, cwd=directory, stdout=log, stderr=log) as server,
    ):
        try:
            wait_until(store_object, 60, "SeaweedFS to store an object")
            launcher.backup_location = f"s3://{BUCKET}/backups"
            os.environ.update(
                AWS_ENDPOINT_URL=url,
                AWS_REGION="us-east-1",
                AWS_ACCESS_KEY_ID=CREDENTIALS["accessKey"],
                AWS_SECRET_ACCESS_KEY=CREDENTIALS["secretKey"],
                AWS_EC2_METADATA_DISABLED="true",
            )
            yield server
        finally:
            server.kill()


def pause_object_storage(server: subprocess.Popen[bytes], session: Session) -> None:
    """Erasures must succeed meanwhile, and reach the location afterwards."""
    server.send_signal(signal.SIGSTOP)
    time.sleep(PAUSE_SECONDS)
    server.send_signal(signal.SIGCONT)
    session.history.record_coverage("pause of the object storage")
