"""The server's last save, when an upgrade stops it."""

import json

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import wait_for
from operating import editing
from test_upgrade_unsaved import blindfold
from upgrading import (REPLICAS, end_old_group, finish, old_programs, run_old, serve, since_0_3,
                       spawn_upgrade, start_old_group, state, upgrade)


def ask(lab, expression):
    with lab.connect(7000) as client:
        return evaluate(client, expression)


def on_stop(lab, delay, action):
    ask(lab, "__import__('signal').signal(15, lambda *_: "
        f"[__import__('time').sleep({delay}), {action}])")


def old_status(lab, release):
    done = lab.run(old_programs(release) / "understudy", "status", "--json", "--config",
                   state(lab, "a") / "upgrade/old.toml", on="a", check=False)
    return json.loads(done.stdout)["groups"][0]["replicas"]


@since_0_3
def test_a_server_may_open_a_log_beneath_its_cover(start_lab, data, release):
    (data / "log").mkdir()
    lab = start_old_group(start_lab, EVALUATOR, release, data=[data], set=[f'logs=["{data}/log"]'])
    lab.run("mount", "-t", "tmpfs", "run", "/run")
    cover = lab.spawn(old_programs(release) / "understudy", "cover", "--config", lab.config,
                      "--name", "a", "--state", state(lab, "a"), on="a")
    wait_for(lambda: lab.run("cat", "/proc/mounts").stdout.count(f" {data} ") == 2, "the cover")
    on_stop(lab, 4, "open('log/last', 'w'), os.mkdir('saved'), os._exit(0)")
    cover.terminate()
    cover.wait()
    end_old_group(lab, "clean-stop")
    upgrade(lab)
    serve(lab)
    assert ask(lab, "os.path.exists('saved')") == "True"


@since_0_3
def test_an_upgrade_asks_before_it_goes_on_from_a_save_that_failed(start_lab, data, release):
    lab = start_old_group(start_lab, EVALUATOR, release, data=[data])
    on_stop(lab, 2, "os.mkdir('begun'), os._exit(3)")
    end_old_group(lab)
    for _ in range(2):
        assert all("status 3, so it may have failed" in said for said in upgrade(lab, code=1))
    upgrade(lab, "--kill")
    serve(lab)
    assert ask(lab, "os.listdir()") == "['begun']"


@pytest.mark.slow
def test_a_failed_save_is_remembered_when_the_old_release_has_forgotten_it(start_lab, data):
    lab = start_old_group(start_lab, EVALUATOR, "0.3.0", data=[data])
    on_stop(lab, 2, "os._exit(3)")
    end_old_group(lab)
    upgrade(lab, code=1)
    # It forgets at the next start. On a slow machine, that can be the upgrade's own stand-in.
    with editing(lab) as config:
        config["group"][0]["command"] = ["sh", "-c", "exit 127"]
    run_old(lab, *REPLICAS, "g1")
    wait_for(lambda: "status 127" in lab.logs(), "the next start")
    end_old_group(lab)
    assert all("status 3, so it may have failed" in said for said in upgrade(lab, code=1))


@pytest.mark.slow
@since_0_3
def test_an_upgrade_that_looks_late_remembers_a_failed_save(start_lab, data, tmp_path, release):
    def has_started_again():
        replicas = old_status(lab, release)
        return all(each.get("server", {}).get("starts", 0) > 1 for each in replicas)

    programs, blind = blindfold(tmp_path, release)
    lab = start_old_group(start_lab, EVALUATOR, release, data=[data])
    on_stop(lab, 2, "os._exit(3)")
    end_old_group(lab)
    upgrade(lab, code=1)
    late = [spawn_upgrade(lab, name, programs=programs) for name in REPLICAS]
    wait_for(has_started_again, "the server's stand-in", 60)
    blind.unlink()
    assert all("status 3, so it may have failed" in said for said in finish(late, 1))
    upgrade(lab, "--kill")


def test_an_upgrade_that_was_killed_during_the_save_asks_how_that_ended(start_lab, data):
    lab = start_old_group(start_lab, EVALUATOR, "0.4.0", data=[data])
    on_stop(lab, 3, "os._exit(3)")
    end_old_group(lab)
    running = [spawn_upgrade(lab, name) for name in REPLICAS]
    for each in running:
        next(line for line in each.stdout if "SIGTERM" in line)
    wait_for(lambda: all(each["server"].get("stopping") or not each["server"]["alive"]
                         for each in old_status(lab, "0.4.0")), "the signal")
    for each in running:
        each.terminate()
        each.communicate()
    with editing(lab) as config:
        config["group"][0]["command"] = ["sh", "-c", "exit 127"]
    run_old(lab, *REPLICAS, "g1")
    wait_for(lambda: "status 127" in lab.logs(), "the next start", 60)
    end_old_group(lab)
    assert all("so it may have failed to save" in said for said in upgrade(lab, code=1))


def test_an_upgrade_asks_if_a_wrapped_server_fails_to_save(start_lab, data):
    lab = start_old_group(start_lab, ["flock", data / "lock", *EVALUATOR], "0.4.0", data=[data])
    on_stop(lab, 0, "os._exit(3)")
    end_old_group(lab)
    assert all("how the others ended, so it may have" in said for said in upgrade(lab, code=1))


@pytest.mark.slow
@since_0_3
def test_an_upgrade_does_not_take_a_wrappers_word_for_the_save(start_lab, data, release):
    wrapper = ["sh", "-c", 'trap "wait; exit 0" TERM; "$@" & wait', "sh"]
    lab = start_old_group(start_lab, [*wrapper, *EVALUATOR], release, data=[data])
    on_stop(lab, 0, "os._exit(3)")
    end_old_group(lab)
    for _ in range(2):
        assert all("status 0, and the old release does not" in said
                   for said in upgrade(lab, code=1))
    upgrade(lab, "--kill")


@pytest.mark.slow
@since_0_3
def test_an_upgrade_takes_a_servers_word_for_its_own_workers(start_lab, data, release):
    lab = start_old_group(start_lab, EVALUATOR, release, data=[data])
    ask(lab, "os.fork() or (os.closerange(3, 99), __import__('time').sleep(9999))")
    on_stop(lab, 0, "os.wait(), os.mkdir('saved'), os._exit(0)")
    end_old_group(lab)
    upgrade(lab)
    serve(lab)
    assert ask(lab, "os.listdir()") == "['saved']"
