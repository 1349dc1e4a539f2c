"""A host that runs replicas and covers by their units' own commands."""

import re

from harness.lab import ROOT, UNDERSTUDY, wait_for
from viewing import mount_types

UNITS = ROOT / "packaging/systemd"
GUARD = ["fuse.understudy-guard"]
VIEW = [*GUARD, "fuse.understudy"]


class Host:
    """Replica a's machine. The lab's machines share one file system, so the others see it too."""

    def __init__(self, lab, folder):
        self.lab = lab
        self.folder = folder
        self.replicas = {}
        lab.stop(*(each.name for each in lab.machines() if each.kind == "replica"))
        lab.run("sh", "-ec", "mount -t tmpfs run /run; mount --make-rshared /")

    def run_unit(self, unit, name, *wrapper, options=()):
        text = (UNITS / f"understudy-{unit}@.service.in").read_text()
        [command] = re.findall(r"^ExecStart=(.*)", text, re.MULTILINE)
        for packaged, own in {"@program@": UNDERSTUDY, "/var/lib/understudy": self.folder,
                              "/etc/understudy/understudy.toml": self.lab.config}.items():
            command = command.replace(packaged, str(own))
        [allowed] = re.findall(r"^CapabilityBoundingSet=(.*)", text, re.MULTILINE)
        bounds = ",".join(["-all", *allowed.lower().replace("cap_", "+").split()])
        with open(self.lab.folder / f"{unit}-{name}.log", "a") as log:
            return self.lab.spawn(*wrapper, "setpriv", f"--bounding-set={bounds}",
                                  *command.replace("%i", name).split(), *options, on=name,
                                  stderr=log)

    def start_replicas(self, names="abc"):
        for name in names:
            (self.folder / name).mkdir(parents=True, exist_ok=True)
            self.replicas[name] = self.run_unit("replica", name, "unshare", "--mount",
                                                "--propagation=slave")

    def start_both_groups(self):
        """`init --group` refuses while another group with its folder does not answer."""
        self.start_replicas(["a1", "b1", "c1", "a2", "b2", "c2"])
        wait_for(lambda: all(replica["reachable"] for group in self.lab.status()["groups"]
                             for replica in group["replicas"]), "every replica to answer")

    def stop_replicas(self):
        for replica in self.replicas.values():
            replica.kill()
            replica.wait()

    def lose_state(self):
        """In one step, or a running cover could write its record again halfway."""
        self.folder.rename(self.folder.with_suffix(".lost"))

    def start_cover(self, name="a", *wrapper):
        return self.run_unit("cover", name, *wrapper, options=["--max-age", 2])

    def boot(self, folder):
        """Once the cover service has stopped, its mounts are all that is left to lose."""
        self.stop_replicas()
        self.lab.run("sh", "-ec", f"umount --lazy {folder} /run/understudy/originals/*")

    def wait_for_mounts(self, folder, types):
        wait_for(lambda: mount_types(self.lab, folder) == types, f"{types} on {folder}")

    def doctor(self, name="a"):
        return self.lab.understudy("doctor", "--name", name, "--state", self.folder,
                                   check=False).stdout
