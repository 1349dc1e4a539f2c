"""A view takes a new checkpoint only for a program that looks at something which has changed."""

import subprocess

from evaluator import EVALUATOR
from viewing import checkpoints, inside, mount, needs_fuse, serve

PROGRAMS = 20
CHANGES = [
    ("open('a/b/note', 'a').write(' news')", "cat a/b/note", "old news"),
    ("os.link('a/b/note', 'elsewhere/link')", "stat -c %h a/b/note", "2\n"),
    ("os.rename('a/b/note', 'a/b/moved')", "ls a/b", "moved\n"),
    ("os.rename('a', 'c'), os.makedirs('a/b')", "ls a/b", ""),
    ("[os.utime(f'elsewhere/{each}') for each in ['busy', '.'] * 9000], os.chmod('c/b', 0o700)",
     "stat -c %a c/b", "700\n"),
]


@needs_fuse
def test_programs_see_every_change_and_wait_for_no_other(start_lab, data, tmp_path):
    (data / "a/b").mkdir(parents=True)
    (data / "a/b/note").write_text("old")
    (data / "elsewhere").mkdir()
    lab = start_lab(EVALUATOR, data=[data])
    serve(lab, f"os.chdir('{data}')")
    mount(lab, tmp_path / "view", "--path", data, "--max-age", 3600)

    def run(command):
        *words, path = command.split()
        return subprocess.check_output([*words, inside(lab, tmp_path / "view" / path)], text=True)

    before = sum(checkpoints(lab).values())
    for _ in range(PROGRAMS):
        assert serve(lab, "open('elsewhere/busy', 'a').write('x')") == "1"
        assert run("cat a/b/note") == "old"
    assert sum(checkpoints(lab).values()) - before < PROGRAMS / 2
    for change, command, expected in CHANGES:
        serve(lab, change)
        assert run(command) == expected
