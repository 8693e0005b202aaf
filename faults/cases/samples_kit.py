"""What the cases about old data share: folders that an earlier release has really left. See ../samples/README.md."""

import json
import os
import shutil
import ssl
import subprocess
import sys
import tarfile
import tomllib
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Self

import kit
from connectors_kit import PG, Postgres
from kit import BIN, Cluster, Folder, own_network
from returns_kit import SmallDisk

SAMPLES = Path(__file__).resolve().parents[1] / "samples"
# A witness is named for its folder's path, so each sample is made and opened here, in a mount namespace of its own.
PLACE = Path("/tmp/driftwood-sample")

own_network()


class Sample(Cluster):
    """A stopped cluster and its phones, as `story` has left them under the programs of `release`.

    Without a release, the story is played afresh under the programs that are being tested.
    """

    def __init__(
        self, release: str | None, story: Callable[[Self], None], sql: str, edges: int = 1, serve: tuple[str, ...] = ()
    ) -> None:
        super().__init__(sql, edges, serve=serve)
        self.release, self.story = release, story
        self.archive = SAMPLES / f"{Path(sys.argv[0]).name}.{release}.tar.xz"

    def __enter__(self) -> Self:
        Folder.__enter__(self)
        self.scratch, self.dir, self.keys = self.dir, PLACE, PLACE / "driftwood-cluster"
        self.env["DRIFTWOOD_WITNESS_DIR"] = str(PLACE / "witness")
        PLACE.mkdir(exist_ok=True)
        subprocess.run(["mount", "--bind", self.scratch, PLACE], check=True)
        if self.release is None:
            self._play(BIN)
        elif self.archive.exists():
            subprocess.run(["tar", "-xf", self.archive, "-C", PLACE], check=True)
        else:
            self._play(Path(os.environ["RELEASES"]) / self.release)
            with tarfile.open(self.archive, "x:xz") as archive:
                for path in sorted(PLACE.iterdir()):
                    archive.add(path, path.name)
        # The sample's own may have expired.
        self.run("token", "operator", "--role", "operator", "--save", self.keys / "operator.toml", check=True)
        self._trust()
        return self

    def __exit__(self, *failure: object) -> None:
        self.kill_all()
        subprocess.run(["umount", "--lazy", PLACE], check=True)
        shutil.rmtree(self.scratch)

    def _play(self, programs: Path) -> None:
        kit.BIN = self.programs = programs.absolute()
        self.file("app.sql", self.sql)
        self.run("cluster", "init", *[f"127.0.0.1:{it},127.0.0.1:{kit.port()}" for it in self.ports], check=True)
        self._trust()
        self.start_all()
        self.story(self)
        self.kill_all()
        kit.BIN = BIN

    def _trust(self) -> None:
        edges = tomllib.loads((self.keys / "cluster.toml").read_text())["edges"]
        self.ports = [int(edge["client"].rpartition(":")[2]) for edge in edges]
        self.urls = [f"https://{edge['client']}" for edge in edges]
        kit._taken.update(self.ports, (int(edge["peer"].rpartition(":")[2]) for edge in edges))
        self.operator = tomllib.loads((self.keys / "operator.toml").read_text())["token"]
        self.tls = ssl.create_default_context(cafile=self.keys / "ca.pem")

    def start_all(self) -> None:
        self.edges = [self.serve(seat) for seat in range(len(self.ports))]
        self.run("status", "--wait", 60, check=True)

    def kill_all(self) -> None:
        while self.processes:
            process = self.processes.pop()
            process.kill()
            process.wait()

    def init_phone(self, folder: str, *options: str) -> None:
        self._write_profile(folder, "phone.toml")
        self.run("device", folder, "init", "app.sql", "--profile", "phone.toml", *options, check=True)

    def renew(self, folder: str) -> None:
        """Gives a phone of the sample a token that has not expired."""
        self._write_profile(folder, f"{folder}/profile.toml")

    def _write_profile(self, folder: str, path: str) -> None:
        profile = dict(edges=self.urls, token=self.token(Path(folder).name), ca=(self.keys / "ca.pem").read_text())
        self.file(path, "".join(f"{k} = {json.dumps(v)}\n" for k, v in profile.items()))

    @contextmanager
    def on_small_disk(self, name: str, kb: int) -> Iterator[SmallDisk]:
        """Has the folder `name` on a disk of its own, for a while."""
        folder, aside = self.dir / name, self.dir / "aside"
        folder.rename(aside)
        with SmallDisk(self, name, kb) as disk:
            shutil.copytree(aside, folder, dirs_exist_ok=True)
            shutil.rmtree(aside)
            yield disk
            shutil.copytree(folder, aside)
        aside.replace(folder)

    @contextmanager
    def postgres(self) -> Iterator[Postgres]:
        """A server with the sample's databases and roles. What it has at the end is kept as a dump."""
        dump = self.dir / "postgres.sql"
        with Postgres() as pg:
            if dump.exists():
                pg.sql(dump.read_text())
            yield pg
            lines = subprocess.check_output([PG / "pg_dumpall", "-d", pg.url], text=True).splitlines(True)
            # Every server has that role, and not every psql has those commands.
            skipped = ("CREATE ROLE postgres;", "\\restrict", "\\unrestrict")
            dump.write_text("".join(line for line in lines if not line.startswith(skipped)))
