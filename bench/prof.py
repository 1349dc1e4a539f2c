#!/usr/bin/python3
# prof.py LOAD SECONDS [perf|stages|disk ...] PROGRAM...
import sys, time, os, subprocess
sys.path.insert(0, os.path.dirname(__file__))
from pathlib import Path
from contextlib import ExitStack
from harness.measure import *
from harness.servers import diod, redis
from harness.peak_rows import TWICE_HOT
from harness.scenario import run_script
L = {"hot": (diod, dict(preset="hot", threads=4)), "twice": (diod, dict(threads=4, **TWICE_HOT)),
     "crowd": (diod, {}),
     "mean": (diod, dict(preset="mean", threads=4)), "upload": (diod, dict(preset="upload", threads=4)),
     "download": (diod, dict(preset="download", threads=4)), "redis": (redis, dict(preset="requests", threads=8))}
def main():
    name, secs, rest = sys.argv[1], float(sys.argv[2]), sys.argv[3:]
    fl = [a for a in rest if a in ("perf", "stages", "disk", "all", "g")]
    for p in [a for a in rest if a not in fl] or ["."]:
        label = p
        p, *envs = p.split(",")
        for e in envs: os.environ.update([e.split("=")])
        Path("/tmp/thread-xp-c").write_text(os.environ.get("XP", "0"))
        Path("/tmp/thread-knobs").write_text("".join(f"{k} {v}\n" for k, v in os.environ.items() if k[0] == "X" and v.isdigit()))
        prog = Path(os.path.abspath("build/understudy") if p == "." else f"/tmp/thread-b/{p}/build/understudy")
        b = Bench(secs, 1, 1, 1, prog, Path("/tmp"), float(os.environ.get("WU", 2)), False, False, "stages" in fl, in_memory="disk" not in fl)
        with b.lab(L[name][0]) as (lab, server), b.load(lab, server, **L[name][1]) as load, ExitStack() as ex:
            if name == 'crowd': other = ex.enter_context(b.load(lab, server, connections=6000, requests=200_000, threads=4))
            t0 = time.time()
            procs = {n.name: n.processes() for n in lab.nodes()}
            prim = lab.primary()
            before = {n: thread_use(q) for n, q in procs.items()}; t = time.monotonic()
            with ExitStack() as s:
                if "stages" in fl: s.enter_context(stages_shown(lab))
                if "perf" in fl:
                    pids = sum(procs.values(), [])
                    subprocess.run(["perf", "record", "-q", "-N", "-F", "3000", *(["-g"] if "g" in fl else []), "-o", "/tmp/thread-perf.data", "-p", ",".join(map(str, pids)), "--", "sleep", str(secs)])
                else: time.sleep(secs)
            after = {n: thread_use(q) for n, q in procs.items()}; t = time.monotonic() - t
            if name == 'crowd':
                rows = [x for x in load.rows if x["time"] > t0]; med = lambda k: sorted(x[k] for x in rows)[len(rows) // 2]
                o = other.finish()
                print(f"crowd p50 {med('p50_ms'):.1f} p99 {med('p99_ms'):.0f} medpause {med('pause_ms'):.0f} worst {max(x['pause_ms'] for x in rows):.0f} rate {o['requests_per_second']:.0f}", end=" ")
            r = load.finish().check(float("inf"))
        for e in envs: del os.environ[e.split("=")[0]]
        total = 0; srv = []
        for n in procs:
            d = [(k, u.name, (u.cpu_seconds - before[n][k].cpu_seconds) / t, (u.time_slices - before[n][k].time_slices) / t) for k, u in after[n].items() if k in before[n]]
            total += sum(x[2] for x in d)
            if "all" in fl or "perf" in fl or (n == prim and "PRI" in os.environ): print("   ", n, "*" * (n == prim), ", ".join(f"{x[1]}{f'[{x[0]}]' * ('perf' in fl)} {x[2]:.0%} ({x[3]:.0f})" for x in d if x[2] > .01))
            srv += [f"{x[2] / r['requests_per_second'] * 1e6:.2f}" for x in d if x[1] == "understudy-runt" and x[2] > .01]
        print(label, "{requests_per_second:.0f}/s in {upload_mb_per_second:.0f} out {download_mb_per_second:.0f} p50 {p50_ms:.2f} p99 {p99_ms:.2f}".format_map(r), f"cores {total:.2f} us/req {total / r['requests_per_second'] * 1e6:.1f} server", *srv, flush=True)
    return 0
run_script(main)
