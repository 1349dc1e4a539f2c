"""A host on which a test may follow the manual to the letter, and even install packages."""

import json
import re
import subprocess
import tomllib

from harness.lab import ROOT, UNDERSTUDY, Lab, LabError

# Changes to the first folders land in layers of the host's own. The others begin empty.
SET_UP = """
for folder in /etc /usr /var/lib /var/cache /var/log; do
  mkdir -p ".$folder/upper" ".$folder/work"
  mount -t overlay -o "lowerdir=$folder,upperdir=.$folder/upper,workdir=.$folder/work" own $folder
done
for folder in /srv /run; do mount -t tmpfs -o mode=755 own $folder; done
mkdir /run/lock
echo ready
read -r _
"""


def recipe(page, heading):
    """The blocks of code under one of the manual's headings, up to the next heading."""
    text = (ROOT / "docs" / page).read_text()
    section = re.search(rf"^#+ {re.escape(heading)}\n(.*?)(?=^##+ |\Z)", text, re.M | re.S)[1]
    return [re.sub(f"^{indent}", "", block, flags=re.M)
            for indent, block in re.findall(r"^( *)```\w*\n(.*?)^ *```", section, re.M | re.S)]


class ScratchHost:
    """A mount namespace, which all machines of its lab share. It takes root's rights."""

    def __init__(self, folder):
        (folder / "layers").mkdir()
        self._holder = subprocess.Popen(["unshare", "--mount", "sh", "-ec", SET_UP],
                                        cwd=folder / "layers", stdin=subprocess.PIPE,
                                        stdout=subprocess.PIPE)
        assert self._holder.stdout.readline() == b"ready\n"
        self._enter = ["nsenter", "--mount", f"--target={self._holder.pid}"]
        self._program = folder / "understudy"
        self._program.write_text(f'#!/bin/sh\nexec {" ".join(self._enter)} {UNDERSTUDY} "$@"\n')
        self._program.chmod(0o755)
        self.lab = Lab(folder / "lab")

    def close(self):
        self.lab.down()
        self._holder.communicate(b"\n")

    def run(self, script, stdin=""):
        done = subprocess.run([*self._enter, "bash", "-ec", script], input=stdin, text=True,
                              capture_output=True)
        if done.returncode != 0:
            raise LabError(f"`{script}` exited with {done.returncode}: {done.stdout}{done.stderr}")
        return done.stdout

    def write(self, path, text):
        self.run(f"cat >{path}", text)

    def up(self, *groups, **options):
        """Starts the lab with a group's settings, as the manual spells them. Later ones win."""
        settings = {name: value for group in groups for name, value in tomllib.loads(group).items()}
        command, data = settings.pop("command"), settings.pop("data")
        lines = [f"{name} = {json.dumps(value)}" for name, value in settings.items()]
        self.lab.program = self._program
        try:
            return self.lab.up(command, data=data, set=lines, **options)
        finally:
            self.lab.program = UNDERSTUDY
