"""For `--pools`: the group's gateways are one pool of two."""

from .mishaps import with_each_mishap
from .repository import editing, hang_up, wait_for
from .scene import GROUP, pool_fault

POOLS = {"pool1": ["g1", "g3"], "pool2": ["g2", "g4"]}  # As the lab deals them.


def own_and_other(scene):
    return sorted(POOLS, key=lambda pool: POOLS[pool] != scene.gateways)


def put_in(scene, pool):
    scene.note(f"the group's pool is {pool}")
    with editing(scene.lab) as config:
        config["group"][0]["pool"] = pool


def carrying(lab):
    return {gateway["name"] for gateway in lab.status()["gateways"]
            if gateway["reachable"] and gateway["groups"].get(GROUP, {}).get("primary")}


def change_pool(scene, strike):
    """The mishap comes when only one replica knows of the first step, or of the last."""
    old, new = own_and_other(scene)
    early = scene.random.random() < 0.5

    def step(pool, struck):
        put_in(scene, pool)
        if struck:
            hang_up(scene.lab, scene.random.choice(scene.replicas), *POOLS[new])
            strike(then=lambda: hang_up(scene.lab))
        hang_up(scene.lab)

    step([old, new], early)
    wait_for(lambda: carrying(scene.lab) >= set(POOLS[new]), "the new pool to carry the group")
    scene.gateways = POOLS[new]
    scene.do("route", *scene.gateways)
    step(new, not early)


with_each_mishap(change_pool, pool_fault)


@pool_fault
def lose_other_pool(scene):
    """Neither a takeover nor two restarted replicas may wait for its gateways."""
    others = POOLS[own_and_other(scene)[1]]
    scene.sleep(1, 1.5)
    scene.do("crash", *others)
    scene.crash(scene.primary)
    scene.hold()
    scene.crash(scene.backup, scene.other)
    scene.lose_majority(0.5)
    scene.start(scene.backup, scene.other)
    scene.wait_until_answered()
    scene.start(*others)
