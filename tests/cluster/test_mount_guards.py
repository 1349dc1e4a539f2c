"""A view gives nobody what the server would not, and a job nothing from before its start."""

import os
import subprocess
import tempfile
import time
from pathlib import Path

import pytest
from evaluator import EVALUATOR
from harness.lab import wait_for
from viewing import NOBODY, inside, mount, needs_fuse, serve

pytestmark = needs_fuse


@pytest.fixture
def share():
    """A data folder that any user can reach."""
    with tempfile.TemporaryDirectory() as name:
        Path(name).chmod(0o755)
        (Path(name) / "data").mkdir()
        yield Path(name) / "data"


def may(lab, *command, user=NOBODY):
    return lab.run(*user, *command, check=False).returncode == 0


def test_a_renamed_folder_has_its_present_access_list(start_lab, share):
    subprocess.run("mkdir -m 750 old; echo 1 > old/file; setfacl -m u:65534:rx,u:77:rx old",
                   shell=True, cwd=share, check=True)
    lab = start_lab(EVALUATOR, data=[share])
    view = share.parent / "view"
    mount(lab, view, "--path", share)
    assert may(lab, "cat", view / "old/file")
    lab.understudy("exec", "--", "sh", "-ec", "setfacl -x u:65534 old; mv old new")
    assert not may(lab, "cat", view / "new/file")
    assert may(lab, "cat", view / "new/file", user=())


def test_the_folders_above_a_views_top_still_guard_it(start_lab, share):
    subprocess.run("mkdir -p home/papers; echo 1 > home/papers/file; chown 77:88 home; "
                   "chmod 750 home", shell=True, cwd=share, check=True)
    os.setxattr(share / "home/papers", "user.note", b"private")
    lab = start_lab(EVALUATOR, data=[share])
    view = share.parent / "view"
    mount(lab, view, "--path", share / "home/papers", "--max-age", 2)
    for user in ((), ("setpriv", "--reuid=77"), (*NOBODY[:-1], "--groups=88")):
        assert may(lab, "cat", view / "file", user=user)
        assert not may(lab, "cat", view / "file") and not may(lab, "ls", view)
    for call in (f"getxattr('{view}', 'user.note')", f"listxattr('{view}')"):
        reader = ("/usr/bin/python3", "-c", f"import os; os.{call}")
        assert may(lab, *reader, user=()) and not may(lab, *reader)
    serve(lab, "os.chmod('home', 0o755)")
    wait_for(lambda: may(lab, "cat", view / "file"), "the new mode")


def test_a_closed_folder_behind_a_link_guards_a_view_from_a_host_that_lacks_both(start_lab, share):
    subprocess.run("mkdir -m 750 private; mkdir private/real; echo 1 > private/real/file; "
                   "ln -s private/real link", shell=True, cwd=share, check=True)
    lab = start_lab(EVALUATOR, data=[share / "link"])
    subprocess.run("rm -r private link", shell=True, cwd=share, check=True)
    mount(lab, share.parent / "view")
    file = f"{share.parent}/view{share}/link/file"
    assert may(lab, "cat", file, user=()) and not may(lab, "cat", file)


def test_a_job_that_lists_no_folder_misses_no_change(start_lab, share):
    lab = start_lab(EVALUATOR, data=[share])
    view = share.parent / "view"
    mount(lab, view, "--path", share)
    for text in ("old", "new", "newer"):
        serve(lab, f"open('ledger', 'w').write('{text}')")
        assert lab.run("cat", view / "ledger").stdout == text


@pytest.mark.parametrize("reader", ["cat ledger", "exec tar -cf - ."])
def test_a_program_that_a_script_starts_after_a_listing_misses_no_change(start_lab, share, reader):
    (share / "ledger").write_text("old")
    lab = start_lab(EVALUATOR, data=[share])
    view = share.parent / "view"
    mount(lab, view, "--path", share)
    job = lab.spawn("sh", "-ec", f"cd {view}; echo *; read -r line; {reader}",
                    stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.readline()
    serve(lab, "open('ledger', 'w').write('changed')")
    assert b"changed" in job.communicate(b"\n")[0]


def test_an_incremental_backup_misses_no_change(start_lab, share):
    (share / "ledger").write_text("old")
    work, restored = share.parent, share.parent / "restored"
    restored.mkdir()
    lab = start_lab(EVALUATOR, data=[share])
    mount(lab, work / "view", "--path", share)
    for text in ("old", "new", "newer"):
        assert inside(lab, work / "view/ledger").exists()
        serve(lab, f"open('ledger', 'w').write('{text}')")
        lab.run("tar", "-g", work / "state", "-cf", work / "job.tar", "-C", work / "view", ".")
        lab.run("tar", "-g", "/dev/null", "-xf", work / "job.tar", "-C", restored)
        assert (restored / "ledger").read_text() == text


def test_a_new_program_misses_no_change_to_a_file_that_another_keeps_looking_at(start_lab, share):
    (share / "ledger").write_text("old")
    lab, view = start_lab(EVALUATOR, data=[share]), share.parent / "view"
    mount(lab, view, "--path", share)
    lab.spawn("/usr/bin/python3", "-c", "import os, time\nwhile True: "
              f"os.path.exists('{view}/ledger'), time.sleep(0.005)", on="router")
    for text in "new", "newer", "newest":
        time.sleep(0.7)  # The kernel is let remember nothing just after a program's start.
        serve(lab, f"open('ledger', 'w').write('{text}')")
        assert lab.run("cat", view / "ledger").stdout == text


def test_a_new_program_sees_the_top_folder_as_it_is_now(start_lab, share):
    lab = start_lab(EVALUATOR, data=[share])
    view = share.parent / "view"
    mount(lab, view, "--path", share)
    lab.run("ls", view)
    lab.understudy("exec", "--", "chmod", "700", share, input="")
    time.sleep(0.5)  # For so long the kernel may answer by itself.
    assert lab.run("stat", "-c", "%a", view).stdout == "700\n"


def test_a_daemons_next_job_misses_no_change(start_lab, share):
    (share / "ledger").write_text("old")
    lab = start_lab(EVALUATOR, data=[share])
    mount(lab, share.parent / "view", "--path", share)
    ledger = inside(lab, share.parent / "view/ledger")
    assert ledger.read_text() == "old"
    lab.understudy("exec", "--", "sh", "-c", "printf changed > ledger", input="")
    time.sleep(2)  # Between two jobs.
    assert ledger.read_text() == "changed"
