"""`understudy exec`: commands that run inside the group."""

import hashlib
import os
import random
import select
import signal
import subprocess
import tempfile
import threading
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from subprocess import PIPE

import pytest
from evaluator import EVALUATOR, evaluate
from harness import samba
from harness.lab import UNDERSTUDY, wait_for
from operating import editing

as_root = pytest.mark.skipif(os.getuid() != 0, reason="it needs other users")
MIB = 1 << 20


@pytest.fixture
def start(start_lab, data):
    def start(*settings, server=EVALUATOR):
        return start_lab(server, data=[data], set=[f'directory="{data}"', *settings])

    return start


def run(lab, *command, options=(), **keywords):
    if "input" not in keywords:
        keywords.setdefault("stdin", subprocess.DEVNULL)
    return lab.understudy("exec", *options, "--", *command, **keywords)


def shell(lab, script, **keywords):
    return run(lab, "sh", "-c", script, **keywords)


def spawn(lab, script, **keywords):
    return lab.spawn(UNDERSTUDY, "exec", "--config", lab.config, "--", "sh", "-c", script,
                     on="router", **{"stdin": PIPE, "stdout": PIPE, **keywords})


def spawn_until_ready(lab, script, **keywords):
    job = spawn(lab, script, **keywords)
    assert job.stdout.readline() == b"ready\n"
    return job


def processes(lab):
    """As the server sees them, itself included."""
    with lab.connect(7000) as connection:
        return int(evaluate(connection, "sum(name.isdigit() for name in os.listdir('/proc'))"))


def assert_undisturbed(lab):
    lab.wait_ready()
    for replica in lab.group()["replicas"]:
        assert (replica["divergences"], replica["server"]["starts"]) == (0, 1)
        assert replica["server"]["last_exit"] is None


def test_streams_status_and_surroundings(start, data, tmp_path):
    lab = start('environment=["COLOUR=red"]')
    done = shell(lab, 'cat; echo "$COLOUR $PWD $1"; echo oops > /dev/stderr; exit 3',
                 input="in\n", check=False)
    assert (done.returncode, done.stdout, done.stderr) == (3, f"in\nred {data} \n", "oops\n")
    assert run(lab, "printf", "%s|", "--help", "", "[a,b]", "é \n").stdout == "--help||[a,b]|é \n|"
    assert shell(lab, "kill -USR1 $$", check=False).returncode == 128 + signal.SIGUSR1
    assert run(lab, "pwd", options=["--directory", "/usr"]).stdout == "/usr\n"
    for options, command, code, words in [
            ([], "no-such-program", 127, "cannot run no-such-program: No such file"),
            ([], "/etc/passwd", 126, "Permission denied"),
            (["--directory", "/missing"], "true", 126, "cannot enter /missing"),
            (["--user", "no-such-user"], "true", 125, "no user")]:
        failed = run(lab, command, options=options, check=False)
        assert failed.returncode == code and words in failed.stderr
    merged = spawn(lab, "echo 1; echo 2 >&2; echo 3", stderr=subprocess.STDOUT)
    assert merged.communicate()[0] == b"1\n2\n3\n"

    shell(lab, "echo shared > file")
    with lab.connect(7000) as connection:
        assert evaluate(connection, "open('file').read().strip()") == "shared"
    assert not (data / "file").exists()
    assert_undisturbed(lab)


def test_it_runs_the_hosts_current_programs(start):
    lab = start()
    # The group has a /tmp of its own, over the host's.
    with tempfile.TemporaryDirectory() as folder:
        program = Path(folder, "program")
        for version in ("old", "newer"):
            program.write_text(f"#!/bin/sh\necho {version}\n")
            program.chmod(0o755)
            assert run(lab, program).stdout == f"{version}\n"


@as_root
def test_it_runs_as_the_servers_user_or_another(start_lab):
    lab = start_lab(EVALUATOR, set=['user="nobody"'])
    who = "id -un > /dev/stdout; echo $USER"
    assert shell(lab, who).stdout == "nobody\nnobody\n"
    assert shell(lab, who, options=["--user", "www-data"]).stdout == "www-data\nwww-data\n"


def test_it_takes_the_clusters_key(start, tmp_path):
    lab = start()
    subprocess.run([UNDERSTUDY, "keygen", tmp_path / "other.key"], check=True, capture_output=True)
    original = lab.config.read_text()
    with editing(lab) as config:
        config["key_file"] = str(tmp_path / "other.key")
    refused = run(lab, "touch", "intruded", check=False)
    assert refused.returncode == 125 and "was not run" in refused.stderr
    lab.config.write_text(original)
    assert run(lab, "ls").stdout == ""


def test_a_large_transfer_both_ways_survives_crashes(start):
    """Both streams flow during each fault, and replicas are restored in the middle of the job."""
    lab = start('log_size="32MiB"')
    job = spawn(lab, "echo once >> runs; tee copy")
    sent, received = hashlib.sha256(), hashlib.sha256()
    enough = threading.Event()
    count = 0

    def feed():
        noise = random.Random(0)
        with job.stdin:
            while not enough.wait(0.01):
                sent.update(block := noise.randbytes(300_000))
                job.stdin.write(block)

    def drain():
        nonlocal count
        while block := job.stdout.read(MIB):
            received.update(block)
            count += len(block)

    def let_it_flow():
        target = count + 16 * MIB
        wait_for(lambda: count >= target, "more output")

    with ThreadPoolExecutor() as pool:
        flows = [pool.submit(feed), pool.submit(drain)]
        try:
            let_it_flow()
            crashed = lab.crash()
            let_it_flow()
            lab.wipe(*crashed)
            lab.start(*crashed)
            lab.wait_ready()
            lab.understudy("switchover", "--to", *crashed)
            let_it_flow()
            lab.crash("a", "b", "c")
            lab.start()
            let_it_flow()
            enough.set()
            assert job.wait(30) == 0
        finally:
            job.kill()
    for flow in flows:
        flow.result()
    assert received.hexdigest() == sent.hexdigest()
    assert shell(lab, "cat runs; sha256sum < copy").stdout == f"once\n{sent.hexdigest()}  -\n"
    assert_undisturbed(lab)


def test_each_command_runs_once_whenever_the_primary_dies(start):
    lab = start()
    numbers = [str(number) for number in range(120)]
    with ThreadPoolExecutor(8) as pool:
        jobs = [pool.submit(shell, lab, f"echo {each} | tee -a runs") for each in numbers]
        jobs[30].result()
        lab.crash()
        assert [job.result().stdout.strip() for job in jobs] == numbers
    assert sorted(run(lab, "cat", "runs").stdout.split()) == sorted(numbers)


def test_nothing_is_shown_that_a_majority_does_not_hold(start):
    lab = start()
    job = spawn_until_ready(lab, "echo ready; cat")
    backups = lab.backups()
    lab.pause(*backups)
    job.stdin.write(b"held\n")
    job.stdin.close()
    assert not select.select([job.stdout], [], [], 1)[0]
    lab.resume(*backups)
    assert job.stdout.read() == b"held\n"


def test_tar_moves_a_tree_in_and_out(start, tmp_path):
    lab = start()
    tree, back = tmp_path / "tree", tmp_path / "back"
    (tree / "inner").mkdir(parents=True)
    back.mkdir()
    (tree / "inner/large").write_bytes(random.Random(1).randbytes(20 * MIB))
    (tree / "link").symlink_to("inner/large")
    archive = subprocess.run(["tar", "-cC", tmp_path, "tree"], check=True, stdout=PIPE).stdout
    run(lab, "tar", "-x", input=archive, text=False)
    shell(lab, "cp -a tree copy && rm -r tree")
    archive = run(lab, "tar", "-cC", "copy", ".", text=False).stdout
    subprocess.run(["tar", "-xC", back], input=archive, check=True)
    subprocess.run(["diff", "-r", "--no-dereference", tree, back], check=True)


@pytest.mark.timed
def test_a_slow_end_holds_up_only_its_own_stream(start):
    lab = start()
    unread = spawn(lab, "yes | tee written")
    deaf = spawn_until_ready(lab, "echo ready; sleep 1000")
    os.set_blocking(deaf.stdin.fileno(), False)
    taken = 0
    while select.select([], [deaf.stdin], [], 1)[1] and taken < 64 * MIB:
        taken += os.write(deaf.stdin.fileno(), bytes(MIB))
    assert MIB < taken < 2 * MIB
    assert MIB < int(run(lab, "stat", "-c", "%s", "written").stdout) < 2 * MIB
    unread.stdout.close()
    assert unread.wait(30) == 128 + signal.SIGPIPE

    with open("/dev/full", "w") as full:
        lost = spawn(lab, "echo precious", stdout=full, stderr=PIPE)
    assert b"No space left" in lost.communicate()[1] and lost.returncode == 125


@pytest.mark.timed
def test_no_process_outlives_its_caller(start):
    lab = start()
    vanished = spawn_until_ready(lab, "echo ready; cat > part && mv part whole")
    vanished.kill()
    stubborn = spawn_until_ready(lab, "trap '' TERM; echo ready; sleep 1000", stderr=PIPE)
    stubborn.terminate()
    # A shell starts its background jobs, perhaps these tests, with SIGINT ignored.
    interrupted = spawn_until_ready(lab, "echo ready; sleep 1000 | cat",
                                    preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    interrupted.send_signal(signal.SIGINT)
    assert interrupted.wait(30) == 128 + signal.SIGINT
    assert "left running" in shell(lab, "exec > /dev/null 2>&1; sleep 1000 &").stderr
    assert stubborn.wait(30) == 128 + signal.SIGKILL
    assert b"killed sh" in stubborn.stderr.read()
    wait_for(lambda: processes(lab) == 1, "the end of every command")
    assert run(lab, "ls").stdout == "part\n"
    assert_undisturbed(lab)


def test_a_signal_that_the_group_never_got_is_not_given_as_the_commands_end(start):
    lab = start()
    unread = spawn(lab, "trap '' TERM; head -c 200000 /dev/zero; : > done", stderr=PIPE)
    wait_for(lambda: run(lab, "ls").stdout, "its end")
    unread.terminate()
    assert unread.wait(120) == 125
    assert b"exited with status 0" in unread.stderr.read()

    job = spawn_until_ready(lab, "echo ready; sleep 1000", stderr=PIPE)
    lab.crash("a", "b", "c")
    job.terminate()
    assert job.wait(120) == 125
    assert b"may still run" in job.stderr.read()


def test_it_repairs_a_full_share_under_a_server_that_keeps_crashing(start, data):
    script = 'head -c 100000 /dev/zero > needed && rm needed && exec "$@"'
    lab = start('volume_limit="16MiB"', server=["/bin/sh", "-c", script, "sh", *EVALUATOR])
    witness = spawn_until_ready(lab, "echo kept > open; exec 3< open; rm open; echo ready; "
                                "read line; cat - /etc/passwd <&3; ls")
    with lab.connect(7000) as connection:
        assert "No space" in evaluate(connection, "fill('large')")
        evaluate(connection, "os.abort()")
    wait_for(lambda: lab.group()["replicas"][0]["server"]["starts"] > 3, "a crash loop")
    assert lab.group()["state"] == "down"
    run(lab, "rm", "large")
    lab.wait_ready()
    assert witness.communicate(b"\n")[0] == b"kept\n" + Path("/etc/passwd").read_bytes()


def test_a_restart_ends_it_only_if_the_folders_change(start, tmp_path):
    lab = start()
    job = spawn_until_ready(lab, "echo ready; cat", stderr=PIPE)
    lab.understudy("restart")
    os.write(job.stdin.fileno(), b"still here\n")
    assert job.stdout.readline() == b"still here\n"
    with editing(lab) as config:
        config["group"][0]["data"].append(str(tmp_path / "more"))
    lab.understudy("restart")
    assert job.wait(30) == 128 + signal.SIGKILL
    assert b"restarted with other folders" in job.stderr.read()


@as_root
def test_sambas_tools_act_on_the_running_server(start_lab):
    def log_in(user, password):
        done = lab.run("smbclient", "//server/share", "-U", f"{user}%{password}", "-c", "ls",
                       check=False)
        return "ok" if done.returncode == 0 else done.stdout + done.stderr

    with tempfile.TemporaryDirectory() as folder:
        lab = start_lab(**samba.prepare(Path(folder)))
        samba.wait_until_serving(lab)
        configuration = Path(folder, "smb.conf")
        client = samba.Client(lab, 0)
        sessions = run(lab, "smbstatus", "-s", configuration).stdout
        assert samba.USER in sessions and "SMB3" in sessions

        run(lab, "smbpasswd", "-c", configuration, "-s", "-a", "daemon", input="secret\nsecret\n")
        assert log_in("daemon", "secret") == "ok"
        assert "Disabled" in run(lab, "smbpasswd", "-c", configuration, "-d", "daemon").stdout
        assert "ACCOUNT_DISABLED" in log_in("daemon", "secret")
        lab.crash()
        assert "ACCOUNT_DISABLED" in log_in("daemon", "secret")
        client.upload_more()
        client.check_upload(0, len(client.sent))
        lab.understudy("restart")
        samba.wait_until_serving(lab)
        assert "ACCOUNT_DISABLED" in log_in("daemon", "secret")


def test_a_command_that_spins_is_killed_and_the_server_carries_on(start):
    lab = start()
    with lab.connect(7000) as connection:
        evaluate(connection, "(kept := 42)")
        bystander = spawn_until_ready(lab, "echo ready; cat")
        spinner = shell(lab, "while :; do :; done", check=False)
        assert spinner.returncode == 128 + signal.SIGKILL and "no system call" in spinner.stderr
        assert evaluate(connection, "kept") == "42"
    assert bystander.communicate(b"unharmed")[0] == b"unharmed"
    assert_undisturbed(lab)
