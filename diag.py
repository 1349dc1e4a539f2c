#!/usr/bin/python3
"""diag ROOT PROGRAM KIND(hot|twice|redis|mean) WHERE(mem|disk) SECONDS [crashes=N|one]"""
import sys, time, threading, re, json
from pathlib import Path
root, program, kind, where, seconds, *rest = sys.argv[1:]
sys.path.insert(0, root + '/bench')
from harness.scenario import *
from harness.servers import *
from harness.load import Load
traffic = {'hot': dict(preset='hot'), 'mean': {}, 'redis': {}, 'twice': dict(preset='hot', requests=50000, upload_mb=312, download_mb=500), 'x14': dict(preset='hot', requests=35000, upload_mb=218, download_mb=350)}[kind]
make = diod if kind != 'redis' else lambda d: redis(d, "--appendonly", "yes", "--save", "10 1", "--enable-debug-command", "yes")
def written(): return sum(int(l.split()[9]) for l in open('/proc/diskstats') if l.split()[2] == 'vda') * 512 / 1e6
def main():
  with temporary_lab(make, Path(program).resolve(), where == 'mem') as (lab, server):
    if kind == 'redis':
        for part in range(20): lab.run("redis-cli", "-h", "server", "debug", "populate", 50000, f"part{part}", 950)
        lab.wait_ready()
    if rest == ['one']: lab.crash('backup')
    with Load(lab, server, threads=4, warm_up=3, **traffic) as load:
        t0 = time.time(); ev = []; stop = False; w0 = written(); tick = time.strftime('%T', time.gmtime(t0))
        def watch():
            last = {}
            while not stop:
                g = lab.group()
                for r in g['replicas']:
                    if not r.get('reachable'): continue
                    c = r['checkpoint']
                    if last.setdefault(r['name'], c['index']) != c['index']:
                        ev.append(f"{time.time()-t0:.0f}:{r['name'].upper() if r['role']=='primary' else r['name']}({c['pause_ms']:.0f}ms,{c['bytes']>>20}M,b{c.get('borrowed',0)})")
                    last[r['name']] = c['index']
                time.sleep(1)
        th = threading.Thread(target=watch, daemon=True); th.start()
        if rest and rest[0].startswith('crashes'):
            out = []
            while time.time() < t0 + float(seconds):
                time.sleep(1.5); at = time.time() - t0
                a = pause_caused_by(load, lab.crash); s = time.time()
                b = pause_caused_by(load, lambda: (lab.start(), lab.wait_ready(40)))
                out.append(f'@{at:.0f} {a:.0f}/{b:.0f}/{time.time()-s:.1f}s')
            print(' crash/rejoin', *out)
        else: time.sleep(float(seconds))
        stop = True; rows = [r for r in load.rows if r['time'] > t0]; rate = (written() - w0) / (time.time() - t0)
        top = []
        for r in sorted(rows, key=lambda r: -r['pause_ms']):
            if len(top) < 7 and all(abs(r['time'] - o['time']) > 1 for o in top): top.append(r)
        print(' pauses', *(f"{r['pause_ms']:.0f}({r.get('unprobed_pause_ms',-1):.0f})@{r['time']-t0:.1f}" for r in top), '| ckpt', *ev[:9], flush=True)
        if os.environ.get('FULL'):
            print(tick, lab.logs(25)); print(*(f"{r['time']-t0:.1f}:{r['pause_ms']:.0f}/{r.get('p99_ms',0):.0f}" for r in rows), flush=True)
        epoch = lab.group()['epoch']
        res = load.finish()
        print(f'^{os.environ.get("TAG","")} {kind} {where} {rest}', "{requests_per_second:.0f}/s {upload_mb_per_second:.0f}MB p50 {p50_ms:.1f} p99 {p99_ms:.1f} ok={intact}".format_map(res), f'disk {rate:.0f} epoch {epoch}', flush=True)
run_script(main)
