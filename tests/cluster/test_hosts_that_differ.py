"""A start must not succeed just because another host has the turn."""

import pytest
from evaluator import EVALUATOR, evaluate
from harness.lab import UNDERSTUDY, wait_for
from operating import editing, spawn_node, wait_protected
from test_data_folders import set_data


def give_own_folder(lab, name, path, own):
    """That replica finds `own` at `path`."""
    lab.stop(name)
    mounting = ["unshare", "--mount", "sh", "-ec", f'mount --bind {own} {path}; exec "$@"', "-"]
    spawn_node(lab, "replica", name, name, "--state", lab.machine(name).state_folder,
               program=[*mounting, UNDERSTUDY])
    wait_protected(lab)


@pytest.mark.parametrize("change", ["added", "renamed"])
def test_one_hosts_refusal_of_a_data_folder_holds_whoever_leads(start_lab, tmp_path, change):
    srv, own = tmp_path / "srv", tmp_path / "own"
    for host in srv, own:
        (host / "old").mkdir(parents=True)
    lab = start_lab(EVALUATOR, data=[srv / "old"], set=['directory="/"'])
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, f"open('{srv}/old/file', 'w').write('kept')") == "4"
    give_own_folder(lab, "c", srv, own)
    if change == "added":
        (own / "new").mkdir()
        (own / "new/contract").write_text("precious")
        set_data(lab, srv / "old", srv / "new")
    else:
        (own / "old").rename(own / "new")
        set_data(lab, srv / "new")

    for leader in "ac":
        lab.understudy("switchover", "--to", leader, check=False)
        assert lab.understudy("restart", "--timeout", 3, check=False).returncode == 1
    wait_for(lambda: "on the host of c" in lab.understudy("status", check=False).stdout,
             "another primary to heed it")

    set_data(lab, srv / "old")
    lab.understudy("restart")
    with lab.connect(7000, timeout=60) as client:
        assert evaluate(client, f"open('{srv}/old/file').read()") == "kept"


def test_a_restart_that_ends_with_another_hosts_settings_says_so(start_lab):
    lab = start_lab(EVALUATOR)
    good = lab.folder / "good.toml"
    good.write_text(lab.config.read_text())
    for name in "bc":
        lab.stop(name)
        lab.spawn(UNDERSTUDY, "replica", "--config", good, "--name", name,
                  "--state", lab.machine(name).state_folder, on=name)
        wait_protected(lab)
    with editing(lab) as config:
        config["group"][0]["command"] = ["/bin/false"]
    for _ in range(5):
        lab.understudy("switchover", "--to", "a")
        done = lab.understudy("restart", check=False)
        # It succeeds if the role has left a before the request.
        if done.returncode != 0:
            break
    assert "did not last with the settings of a" in done.stderr
