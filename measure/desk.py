"""A folder with a local cluster, in which a measurement runs commands as a user would."""

import json
import os
import shlex
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from local_cluster import LocalCluster


class Desk:
    def __init__(self, cluster: LocalCluster, cleanup: ExitStack) -> None:
        self.folder, self._cleanup = cluster.directory, cleanup
        self.env = os.environ | {
            "PATH": f"{Path(cluster.binary).parent}:{os.environ['PATH']}",
            "QUORATE_HOME": str(self.folder / "home"),
            "QUORATE_CLUSTER": str(cluster.file),
        }

    def run(self, line: str) -> str:
        done = subprocess.run(
            shlex.split(line), cwd=self.folder, env=self.env, capture_output=True, text=True
        )
        if done.returncode:
            raise RuntimeError(f"{line}: {done.stderr}")
        return done.stdout

    def json(self, line: str) -> dict[str, Any]:
        return dict(json.loads(self.run(f"{line} --json")))

    def start(self, name: str, line: str) -> Path:
        """Starts a program that ends with the desk, and returns the path of its log."""
        path = self.folder / f"{name}.log"
        with path.open("w") as log:
            process = subprocess.Popen(
                shlex.split(line), cwd=self.folder, env=self.env, stdout=log, stderr=log
            )
        self._cleanup.callback(process.wait)
        self._cleanup.callback(process.terminate)
        return path

    def write(self, name: str, text: str) -> None:
        (self.folder / name).write_text(text)


@contextmanager
def open_desk(binary: Path, nodes: int, *people: str) -> Iterator[Desk]:
    """Each person gets `NAME.key`. The programs beside `binary` come first on the path."""
    with tempfile.TemporaryDirectory() as folder, ExitStack() as cleanup:
        cluster = LocalCluster(str(binary.absolute()), Path(folder))
        cleanup.callback(cluster.down)
        cluster.up(nodes, None)
        desk = Desk(cluster, cleanup)
        for who in people:
            desk.run(f"quorate key generate {who}.key")
        yield desk
