"""What one real gateway, one real group and `status` cost, among a fleet of stand-ins."""

from __future__ import annotations

import json
import subprocess
import time
from argparse import Namespace
from pathlib import Path

from .lab import BUILD, UNDERSTUDY, Json, Lab, wait_for
from .scenario import temporary_lab
from .servers import Server, redis
from .usage import thread_use

POOLS = 32
GATEWAYS_PER_POOL = 4
# The real gateway's pool has this many groups, whatever the size of the fleet.
MEASURED_GROUPS = 16
MACHINE = "spare1"


def pool_of(group: int) -> int:
    return 0 if group < MEASURED_GROUPS else 1 + group % (POOLS - 1)


def virtual_address(group: int) -> str:
    return f"198.19.{group // 250}.{group % 250 + 1}"


def config_text(groups: int, server: Server) -> str:
    lines = ['key_file = "key"', "[defaults]", 'ports = "all"',
             f"command = {json.dumps([str(word) for word in server.command])}",
             f'data = ["{server.data}"]']
    for gateway in range(POOLS * GATEWAYS_PER_POOL):
        lines += ["[[gateway]]", f'name = "g{gateway}"', f'address = "127.2.0.{gateway + 1}:7400"',
                  f'pool = "p{gateway // GATEWAYS_PER_POOL}"']
    for group in range(groups):
        replicas = ", ".join(
            f'{{name = "r{group}-{slot}", '
            f'address = "127.1.{slot}.{group % 128 + 1}:{7400 + group // 128}"}}'
            for slot in range(3))
        lines += ["[[group]]", f'name = "s{group}"', f'pool = "p{pool_of(group)}"',
                  f'virtual_address = "{virtual_address(group)}"', f"replicas = [{replicas}]"]
    return "\n".join(lines)


def answers_like(real: Json, groups: int) -> dict[str, str]:
    """Each stand-in answers as its real counterpart did."""
    answers: dict[str, Json] = {
        f"r{group}-{slot}": {**replica, "virtual_addresses": [virtual_address(group)]}
        for group in range(1, groups)
        for slot, replica in enumerate(real["groups"][0]["replicas"])}
    model = real["gateways"][0]
    for gateway in range(1, POOLS * GATEWAYS_PER_POOL):
        answers[f"g{gateway}"] = {**model, "groups": {
            f"s{group}": {**model["groups"]["s0"], "virtual_addresses": [virtual_address(group)]}
            for group in range(groups) if pool_of(group) == gateway // GATEWAYS_PER_POOL}}
    return {name: json.dumps(answer) for name, answer in answers.items()}


def costs(pids: list[int], seconds: float) -> list[str]:
    def cpu_seconds(pid: int) -> float:
        return sum(thread.cpu_seconds for thread in thread_use([pid]).values())

    before = [cpu_seconds(pid) for pid in pids]
    time.sleep(seconds)
    return [f"{(cpu_seconds(pid) - used) / seconds:.2%} of a core, "
            f"{int(Path(f'/proc/{pid}/statm').read_text().split()[1]) * 4096 / 1e6:.0f} MB, "
            f"{len(list(Path(f'/proc/{pid}/fd').iterdir()))} files"
            for pid, used in zip(pids, before)]


def measure(lab: Lab, server: Server, groups: int, seconds: float) -> str:
    config, answers = lab.folder / "fleet.toml", lab.folder / "answers.json"
    config.write_text(config_text(groups, server))

    def understudy(verb: str, *words: str) -> subprocess.CompletedProcess[str]:
        return lab.run(UNDERSTUDY, verb, "--config", config, *words, on=MACHINE, check=False)

    def start(verb: str, name: str, *words: str) -> int:
        return lab.spawn(UNDERSTUDY, verb, "--config", config, "--name", name, *words, on=MACHINE,
                         stderr=subprocess.DEVNULL).pid

    lab.run(UNDERSTUDY, "keygen", lab.folder / "key")
    pids = [start("gateway", "g0")] + [
        start("replica", f"r0-{slot}", f"--state={lab.folder}/r{slot}") for slot in range(3)]
    understudy("init", "--group", "s0").check_returncode()
    wait_for(lambda: understudy("status", "--group", "s0").returncode == 0, "the real group")
    real = json.loads(understudy("status", "--group", "s0", "--json").stdout)
    answers.write_text(json.dumps(answers_like(real, groups)))
    with lab.spawn(BUILD / "stand-ins", config, answers, on=MACHINE, stdin=subprocess.PIPE):
        wait_for(lambda: understudy("status").returncode == 0, "the stand-ins")
        time.sleep(seconds)
        gateway, primary = costs(pids[:2], seconds)
        times = []
        for _ in range(3):
            began = time.monotonic()
            page = understudy("status").stdout
            times.append(f"{time.monotonic() - began:.2f}")
            assert page.startswith(f"{groups} of {groups} groups"), page
    return (f"| {groups} | {gateway} | {primary} | "
            f"{', '.join(times)} s; {len(page.splitlines())} lines |")


def scale(options: Namespace) -> int:
    print("| Groups | A gateway | A primary | `status` |\n|---|---|---|---|")
    for groups in options.groups:
        with temporary_lab(redis, bare=True, spares=1) as (lab, server):
            print(measure(lab, server, max(groups, MEASURED_GROUPS), options.seconds), flush=True)
    return 0
