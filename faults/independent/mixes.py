"""Further faults, laid over those of `record.py`. Each mix plans its own first, in every round."""

import shutil
import subprocess
import threading
import time

COMMAND_S = 120


class Mix:
    """The plain mix adds nothing."""

    twins, rounds, round_s, sizes = (), 3, 25, range(3, 8)

    def __init__(self, faults, load):
        self.faults, self.load = faults, load
        self.world, self.random = faults.world, faults.random

    def plan(self, add, round_s):
        """Calls `add(at, length_s, fault, *needs)` for each fault. Returns how many lose a disk."""
        return 0

    def before_rounds(self):
        pass

    def after_round(self):
        pass

    def is_whole(self):
        """Whether all else holds that this mix asks of an agreement."""
        return True


class Starved(Mix):
    """A long split. One or two edges are paused again and again, during it and after it."""

    def plan(self, add, round_s):
        random, edges = self.random, self.world.edges
        names, cut = random.sample([e.name for e in edges], len(edges)), len(edges) // 2
        split = self.faults.split([names[:cut], names[cut:]], False, random.random() < 0.5)
        add(random.uniform(1, 4), random.uniform(6, 13), split, "links")
        for edge in random.sample(edges, random.randint(1, 2)):
            at = random.uniform(0, 4)
            while at + (length_s := random.uniform(1.5, 5)) < round_s:
                add(at, length_s, self.faults.pause(edge), edge)
                at += length_s + random.uniform(0.1, 0.6)
        return 0


class Wide(Mix):
    """Among more than nine edges, one loses its disk as soon as it has called a write safe."""

    sizes = range(10, 13)

    def plan(self, add, round_s):
        random, edges = self.random, self.world.edges
        edge, friend, *others = random.sample(edges, len(edges))
        at, near = random.uniform(6, 14), random.randint(0, 4)
        sides = [[edge, friend, *others[:near]], others[near:]]
        split = self.faults.split([[e.name for e in side] for side in sides], False, False)
        add(at - random.choice((0.2, 2, 5)), 11, split, "links")
        add(at, 0.5, self.wipe_once_safe(edge, friend), edge)
        return 1

    def wipe_once_safe(self, edge, friend):
        """Its friend, which may have the other copy, is then slow to answer."""
        load, random = self.load, self.random
        edit = load.edit(random, random.choice(("insert", "delete")), "campaigns", 1)
        for update in (load.add(random), edit):
            load.write(edge, update, "safe")
        is_free = friend.running and not friend.paused
        pause = self.faults.pause(friend) if is_free else iter(())
        next(pause, None)
        next(self.faults.wipe(edge))
        time.sleep(3)
        next(pause, None)
        yield


class Phones(Mix):
    """Phone q becomes a clone of p, r and s are damaged, and all requests may be sent again."""

    twins = ("p", "q")

    def plan(self, add, round_s):
        random, (p, q, r, s, _) = self.random, self.world.phones
        for phone in (r, s):
            for at in sorted(random.uniform(1, round_s - 1) for _ in range(2)):
                add(at, 0.5, self.damage(phone), phone)
        add(random.uniform(1, 10), 0.5, self.clone(p, q), p, q)
        self.load.replays, self.load.twins = True, (p, q)
        return self.faults.disks  # With an old disk, a clone's write may count in part.

    def clone(self, original, twin):
        for phone in (original, twin):
            phone.fault("cloned")
        original.pause()
        twin.lose_disk(original.snapshot()[0])
        # A witness's file is named for its folder's path, so the twin's keeps its own name.
        (theirs,), (own,) = original.witness.iterdir(), twin.witness.iterdir()
        shutil.copyfile(theirs, own)
        twin.token = original.token
        twin.fault("copied", original=original.name)
        original.resume()
        twin.pass_for_an_image()
        twin.start()
        self.faults.copies[twin] = twin.snapshot()[0], 0  # Older ones are another subject's.
        yield

    def damage(self, phone):
        """Flips one bit, or zeroes one sector. A phone may fail to open once."""
        random = self.random
        phone.kill()
        files = [f for f in sorted(phone.disk.data.iterdir()) if f.stat().st_size > 512]
        file = random.choice([f for f in files if not f.name.endswith("-shm")])
        data = bytearray(file.read_bytes())
        at = int(random.random() * len(data))
        if random.random() < 0.5:
            data[at] ^= 1 << random.randrange(8)
        else:
            sector = slice(at // 512 * 512, at // 512 * 512 + 512)
            data[sector] = bytes(len(data[sector]))
        file.write_bytes(data)
        phone.fault("damage", kept_until=0, file=file.name, at=at, size=len(data))
        phone.life += 1
        try:
            phone.start()
        except RuntimeError:
            phone.process.wait()
            phone.process = None
            phone.start()
        yield


class Admin(Mix):
    """One round rotates every key, one replaces an edge, and one is undone by `restore --all`."""

    def __init__(self, faults, load):
        super().__init__(faults, load)
        self.jobs = self.random.sample((self.rotate, self.replace, self.back_up), 3)
        self.keys = self.random.sample(("seal-key", "token-key", "certificates"), 3)

    def plan(self, add, round_s):
        self.job, edge = self.jobs.pop(), self.random.choice(self.world.edges)
        self.thread = threading.Thread(target=self.job, args=(edge,), daemon=True)
        at, replaces = self.random.uniform(1, 8), self.job == self.replace
        add(at, round_s - at, self.begin(), *[edge] * replaces)
        return int(replaces)

    def begin(self):
        self.thread.start()
        yield

    def after_round(self):
        self.thread.join()
        if self.job == self.back_up:
            self.restore_all()

    def run(self, *words, on_line=lambda line: None):
        """A command may give up during the faults, but must succeed when it is run again."""
        world, began = self.world, self.world.now()
        command = ["timeout", COMMAND_S, world.driftwood, *words, "--cluster", world.cluster]
        while True:
            if words[0] == "backup":
                shutil.rmtree(words[1], ignore_errors=True)
            pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
            with subprocess.Popen(list(map(str, command)), **pipes) as process:
                said = "".join(on_line(line) or line for line in process.stdout)
            is_last = not process.returncode or world.now() > began + COMMAND_S
            details = {"status": process.returncode, "is_last": is_last, "said": said}
            world.note("fault", kind="command", words=list(map(str, words)), **details)
            if is_last:
                return
            time.sleep(1)

    def rotate(self, _):
        for key in self.keys:
            self.run("rotate", key)

    def replace(self, edge):
        def start_the_new_machine(line):
            if f"--edge {edge.seat}" in line and not edge.process:
                self.give_files(edge)
                edge.start()

        edge.lose_disk()
        edge.forget_witness()
        self.run("cluster", "replace", edge.seat, "--force", on_line=start_the_new_machine)

    def back_up(self, _):
        self.run("backup", self.world.folder / "backup")

    def restore_all(self):
        world, restored = self.world, self.world.folder / "restored"
        for edge in world.edges:
            edge.kill()
        self.run("restore", world.folder / "backup", "--all", "--data", restored)
        world.note("fault", kind="restore_all")
        for edge in world.edges:
            edge.disk.replace(restored / str(edge.seat))
            edge.life += 1
            self.give_files(edge)
            edge.start()
        self.faults.copies, self.load.stamps = {}, []

    def give_files(self, edge):
        keys = f"edges/{edge.seat}"
        shutil.rmtree(edge.config / keys)
        shutil.copytree(self.world.cluster / keys, edge.config / keys)
        shutil.copy(self.world.cluster / "cluster.toml", edge.config)
