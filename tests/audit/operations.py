"""What an operator does, alone and together with a crash. None of it may end a connection."""

import shutil
import time
import tomllib

from .file_clients import LOG_FILES
from .repository import UNDERSTUDY, editing, hang_up
from .scene import fault

REPLACEMENT = "spare4"


def export(scene, *words, check=True):
    """Keeps the clients' logs from the tree, if the command says that it is whole."""
    target = scene.lab.folder / "export"
    asked = 0 if "--state" in words else time.time()  # A stopped replica may be behind.
    if scene.operate("export", target, *words, check=check):
        scene.record.setdefault("exports", []).append({
            "asked": asked, "finished": time.time(),
            "files": {file.name: file.read_bytes().hex() for file in target.rglob(LOG_FILES)}})
    shutil.rmtree(target, ignore_errors=True)


@fault
def export_while_serving(scene):
    export(scene, *scene.random.choice([(), ("--from", scene.primary)]))


@fault
def export_during_crash(scene):
    """It may fail, but it may not succeed with the wrong files."""
    with scene.meanwhile(export, scene, "--from", scene.backup, check=False):
        scene.sleep(0, 0.3)
        scene.crash(scene.victim())
        scene.hold()


@fault
def export_crashed_replica(scene):
    name = scene.victim()
    scene.crash(name)
    export(scene, "--state", scene.lab.folder / name)


@fault
def switch_over(scene):
    for name in (scene.backup, scene.other, scene.primary):
        scene.wait_until_protected()
        scene.operate("switchover", "--to", name)
        scene.sleep(0, 0.3)


@fault
def crash_during_switchover(scene):
    with scene.meanwhile(scene.operate, "switchover", "--to", scene.backup, check=False):
        scene.sleep(0, 0.02)
        scene.crash(scene.random.choice([scene.primary, scene.backup]))
        scene.hold()


@fault
def crash_while_drained(scene):
    """Either the drained machine goes, as planned, or another does and it is needed after all."""
    scene.note(f"drain {scene.primary}")
    scene.lab.understudy("drain", scene.primary)
    scene.crash(scene.random.choice([scene.primary, scene.lab.primary()]))
    scene.hold()
    scene.repair()
    scene.lab.understudy("drain", scene.primary, "--undo")


@fault
def restart_every_node(scene):
    for name in scene.replicas + scene.gateways:
        scene.do("stop", name)
        scene.start(name)
        scene.wait_until_protected()


@fault
def reload_during_crash(scene):
    with scene.meanwhile(scene.operate, "reload", "--signal", "none", check=False):
        scene.sleep(0, 0.02)
        scene.crash(scene.primary)
        scene.hold()


def replace(scene, old, new):
    scene.wipe(old)
    scene.note(f"{new} replaces {old}")
    with editing(scene.lab) as config:
        entry = next(each for each in config["group"][0]["replicas"] if each["name"] == old)
        entry.update(name=new, address=f"{scene.lab.machine(new).address}:7400")
    hang_up(scene.lab)
    scene.start(new)
    scene.wait_until_protected()


@fault
def replace_machine(scene):
    """The newcomer has to carry the group through a crash, and is then replaced in its turn."""
    replace(scene, scene.primary, REPLACEMENT)
    scene.crash(scene.backup)
    scene.hold()
    scene.start(scene.backup)
    scene.wait_until_protected()
    replace(scene, REPLACEMENT, scene.primary)


@fault
def crash_while_key_rotates(scene):
    """The primary dies when only some nodes have reread the key."""
    key = scene.lab.folder / tomllib.loads(scene.lab.config.read_text())["key_file"]
    fatal = scene.random.choice(["--add", "--retire"])
    for step in ("--add", "--retire"):
        scene.note(f"keygen {step}")
        scene.lab.run(UNDERSTUDY, "keygen", step, key)
        if step == fatal:
            hang_up(scene.lab, scene.backup, scene.gateway)
            scene.crash(scene.lab.primary())
            scene.hold()
        hang_up(scene.lab)
        scene.repair()
