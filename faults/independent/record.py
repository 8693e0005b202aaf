"""Plays one seed: rounds of load and faults, each of which ends in healing and agreement."""

import subprocess
import threading
import time
from collections import defaultdict
from pathlib import Path
from random import Random

from clients import Load
from healing import Heal
from judge import VARIABLES, missing_adds, same_state
from mixes import Admin, Mix, Phones, Starved, Wide
from nodes import Phone
from world import World, faketime_library

CLIENTS, AGREE_S, HOLD_S = 5, 60, 4
MIXES = {
    "plain": Mix,
    "starved": Starved,
    "wide": Wide,
    "phones": Phones,
    "admin": Admin,
    "heal": Heal,
}


class Faults:
    """Each fault is a generator: it injures, yields, and then repairs."""

    def __init__(self, world, random, disks):
        self.world, self.random, self.copies, self.delay_s = world, random, {}, 0
        self.disks = disks
        self.lasting_witness = random.random() < 0.6
        passes = world.network.passes

        def passes_slowly(source, target):
            time.sleep(self.delay_s)
            return passes(source, target)

        world.network.passes = passes_slowly

    def kill(self, *nodes):
        for node in nodes:
            node.kill()
        yield
        for node in nodes:
            node.start()

    def pause(self, node):
        node.pause()
        yield
        node.resume()

    def power_cut(self, *nodes):
        self.world.power_loss(nodes, self.lasting_witness)
        for node in () if self.lasting_witness else nodes:
            node.fault("witness_lost")
        yield
        for node in nodes:
            node.start()

    def fill(self, node, restarts=False):
        node.fault("full")
        node.disk.fill()
        if restarts:
            node.kill()
            node.start()
        yield
        node.disk.free()
        node.fault("room")

    def fill_and_restart(self, node):
        return self.fill(node, restarts=True)

    def wipe(self, node):
        node.lose_disk()
        node.start()
        yield

    def restore(self, node):
        node.lose_disk(*self.copies[node])
        node.start()
        yield

    def back_up(self, node):
        self.copies[node] = node.snapshot()
        yield

    def split(self, sides, one_way, late):
        self.world.partition(sides, one_way)
        yield
        self.world.heal(late)

    def slow(self, delay_s):
        """Every piece of at most 64 KB between edges waits this long."""
        self.world.note("fault", kind="slow", delay_s=delay_s)
        self.delay_s = delay_s
        yield
        self.delay_s = 0
        self.world.note("fault", kind="slow", delay_s=0)

    def skew(self, edge, offset_s):
        edge.set_clock(offset_s)
        yield

    def aim(self, add, victims):
        """Parts some edges from the rest, and has all lose their disks while they alone have writes."""
        random, at = self.random, self.random.uniform(2, 10)
        sides = [[e.name for e in self.world.edges if (e in victims) == it] for it in (True, False)]
        add(at, 9, self.split(sides, False, False), "links")
        faults = [(random.choice((self.wipe, self.restore))(edge), edge) for edge in victims]
        return sum(add(at + random.uniform(7, 8), 0.5, fault, edge) for fault, edge in faults)

    def plan(self, mix):
        """One round's steps, as (time, fault). Each fault is there twice: to begin and to end."""
        random, edges, steps, busy = self.random, self.world.edges, [], defaultdict(list)

        def add(at, length_s, fault, *needs):
            spans = (span for need in needs for span in busy[need])
            if any(start <= at + length_s and at <= end for start, end in spans):
                return False
            for need in needs:
                busy[need].append((at, at + length_s))
            steps.extend([(at, fault), (at + length_s, fault)])
            return True

        disks = self.disks - mix.plan(add, mix.round_s)
        if disks > 1 and len(edges) > disks and random.random() < 0.7:
            disks -= self.aim(add, random.sample(edges, disks))
        at, losses = 0, sorted(random.uniform(3, mix.round_s - 5) for _ in range(disks))
        while (at := at + random.uniform(0.3, 2)) < mix.round_s:
            length_s = min(random.choice((0.3, 2, 5, 8, 14)), mix.round_s - at)
            node = random.choice(edges if random.random() < 0.6 else self.world.phones)
            choice = random.random()
            if losses and at > losses[0]:
                edge = random.choice(edges)
                if add(at, 0.5, random.choice((self.wipe, self.restore))(edge), edge):
                    losses.pop(0)
            elif choice < 0.3:
                names = random.sample([edge.name for edge in edges], len(edges))
                cuts = sorted(random.sample(range(1, len(names)), random.choice((1, 1, 2))))
                sides = [names[a:b] for a, b in zip([0, *cuts], [*cuts, None])]
                split = self.split(sides, random.random() < 0.25, random.random() < 0.5)
                add(at, min(length_s + 4, mix.round_s - at), split, "links")
            elif choice < 0.37:
                add(at, length_s, self.slow(random.choice((0.05, 0.2, 0.6))), "delay")
            elif choice < 0.45:
                many = random.sample(edges, random.randint(2, len(edges)))
                fault = random.choice((self.kill, self.power_cut))
                add(at, min(length_s, 2), fault(*many), *many)
            elif choice < 0.55 and node in edges and self.world.faketime:
                add(at, 0.1, self.skew(node, random.randint(-600, 7200)))
            else:
                kinds = [self.kill, self.pause, self.power_cut, self.fill, self.fill_and_restart]
                kinds += [self.back_up] + ([] if node in edges else [self.wipe, self.restore])
                add(at, length_s, random.choice(kinds)(node), node)
        return sorted(steps, key=lambda step: step[0])

    def play(self, mix):
        began = time.monotonic()
        for at, fault in self.plan(mix):
            time.sleep(max(0, began + at - time.monotonic()))
            for node in self.world.nodes.values():
                if node.process and not node.running:
                    node.kill()  # This records that it crashed.
                    node.start()
            next(fault, None)


def cluster_status(world):
    command = [world.driftwood, "status", "--profile", world.cluster / "operator.toml"]
    return subprocess.run(
        command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
    ).stdout


def agree(world, load, mix):
    """Waits until all show the same for some seconds. Phones sync at each edge in turn."""
    began, since, last, turn = world.now(), None, None, 0
    while True:
        turn, finished = turn + 1, mix.is_whole()
        for seat, phone in enumerate(world.phones, turn):
            sync = phone.sync(world.edges[seat % len(world.edges)])[0]
            # No sync is safe while the latest writes are in doubt. `no_doubt` judges that doubt.
            # None may still be only saved.
            finished &= bool(
                sync.get("current") and (sync["safe"] or load.look(phone).get("is_settled"))
            )
        reads = [*map(load.read, world.edges), *map(load.look, world.phones)]
        rows = reads[0].get("rows")
        same = finished and same_state(reads)
        is_late = world.now() - began > AGREE_S
        whole = same and (is_late or not missing_adds(world.history, rows, world.now()))
        since = (since if since and rows == last else world.now()) if whole else None
        if (since and world.now() - since >= HOLD_S) or (is_late and not since):
            took_s = since and since - began
            status = None if since else cluster_status(world)
            world.note("quiet", took_s=took_s, finished=finished, reads=reads, status=status)
            return bool(since)
        last = rows
        time.sleep(0.5)


def record(args, seed):
    random = Random(seed)
    sizes = MIXES[args.mix].sizes
    size = sizes[seed % len(sizes)]
    names, skews = "ABCDEFGHIJKL"[:size], random.random() < 0.3
    sql, faketime = Path(__file__).with_name("app.sql"), faketime_library() if skews else None
    with World(args, f"seed-{seed}", names, faketime, sql) as world:
        load, faults = Load(world), Faults(world, random, args.disks)
        mix = MIXES[args.mix](faults, load)
        while not all(load.read(edge)["ok"] for edge in world.edges) and world.now() < AGREE_S:
            time.sleep(0.2)
        load.stock(random)
        for name in "pqrst":
            phone = Phone(world, name, VARIABLES if name == "t" else ("ads",), patience_s=2)
            phone.listens = name in mix.twins
            role = "tablet" if name == "t" else "phone"
            phone.token = world.mint(name, role, random.randrange(len(names) // 3))
            world._launch(phone, world.phones)
        mix.before_rounds()
        for _ in range(mix.rounds):
            if not agree(world, load, mix):
                return
            faults.copies = faults.copies or {n: n.snapshot() for n in world.nodes.values()}
            work = [(load.serve, Random(random.random())) for _ in range(CLIENTS)]
            work += [(load.roam, Random(random.random()), phone) for phone in world.phones]
            work += [(load.watch, edge) for edge in world.edges]
            work += [(load.listen, Random(seed))]
            work += [(load.hammer, edge) for edge in world.edges if args.busy]
            threads = [threading.Thread(target=w[0], args=w[1:], daemon=True) for w in work]
            load.running = True
            for thread in threads:
                thread.start()
            faults.play(mix)
            load.running = False
            for thread in threads:
                thread.join()
            mix.after_round()
        agree(world, load, mix)
