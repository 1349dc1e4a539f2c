import re, sys, time, threading, json, os, subprocess, collections
from pathlib import Path
sys.path.insert(0,str(Path(__file__).resolve().parents[1]))
from harness.scenario import temporary_lab, pause_caused_by, run_script
from harness.shares import samba
from harness.load import Load
from harness.recovery import wait_for_checkpoints
os.makedirs('/var/tmp/office',exist_ok=True)
name, program, n, rate, *steps = sys.argv[1:]
n=int(n); k=float(rate)/6000
out=open(f'/var/tmp/office/{name}.log','w',buffering=1)
T0=time.time()
def say(*a): print(f'{time.time()-T0:.0f}',*a,file=out)
def main():
  with temporary_lab(samba, Path(program), os.environ.get('MEM')=='1') as (lab, server):
    load=Load(lab,server,seed=1,warm_up=1,connections=n,requests=6000*k,upload_mb=16*k,download_mb=25*k,sign=True,patience=120,detail=True)
    stop=False
    logs=[(m.name,m.log) for m in lab.machines() if m.name in 'abc']
    def watch():
        seen=0
        while not stop:
            time.sleep(float(os.environ.get('DT',2)))
            if stop: return
            rows=load.rows[seen:]; seen+=len(rows)
            if not rows: continue
            if rows[-1]['phase']=='connecting':
                continue
            try: g=lab.group()
            except Exception as e: g={'replicas':[]}
            json.dump(g,open(f'/var/tmp/office/{name}.status','w'),indent=1)
            for nm,l in logs: Path(f'/var/tmp/office/{name}.{nm}').write_bytes(l.read_bytes())
            m=lambda f:max(r[f] for r in rows)
            rs=g['replicas']; lead=g.get('primary'); x=''
            if lead and os.environ.get('X'):
                text=Path(f'/var/tmp/office/{name}.{lead}').read_text(errors='replace')[-3000:]
                if r:=re.findall(r'XR \d+ rounds=(\d+) woken=\d+/(\d+)ms spent=\d+/(\d+)ms input=\d+/(\d+)ms inspent=(\d+) calls=(\d+)\d\d\d switches=(\d+)\d\d',text): x+=' r{} {}/{}/{} s{} c{} w{}'.format(*r[-1])
                if r:=re.findall(r'q0=(\d+)\S+ q2=(\d+)\S+ q3=(\d+)\S+ q4=(\d+)',text): x+=' q'+'/'.join(r[-1])
            held=''.join(str((r.get('window') or {}).get('held_by') or '')[:3] for r in rs)
            say(f"{sum(r['requests_per_second'] for r in rows)/len(rows)/100:.0f} {m('p50_ms'):.0f}/{m('small_pause_ms'):.0f}/{m('pause_ms'):.0f}",
                ','.join(f"{(r.get('lag_ms') or 0)/100:.0f}{(r.get('rejoin') or {}).get('state','')[:3]}" for r in rs if r['name']!=lead)+' '+held+x)
    threading.Thread(target=watch,daemon=True).start()
    def perf(who,secs,tag):
        pids=lab.machine(who).processes()
        json.dump(pids,open(f'/var/tmp/office/{name}.{tag}.pids','w'))
        for label,p in (('child',pids[-1]),):
            try: Path(f'/var/tmp/office/{name}.{tag}.maps').write_text(Path(f'/proc/{p}/maps').read_text())
            except OSError: pass
        return subprocess.Popen(['perf','record','-q','-F','2500','-e','cpu-clock','-C',','.join(map(str,os.sched_getaffinity(0))),'-o',f'/var/tmp/office/{name}.{tag}.perf']+(['-g'] if os.environ.get('G') else [])+['sleep',str(secs)])
    load.wait_until_connected(); say('== connected'); t=time.time()
    if steps and steps[0]=='perfstart': perf(lab.primary(),5,'start'); steps.pop(0)
    time.sleep(3); load.wait_until_flowing(120); load.wait_until_flowing(120); say('== start',load.worst_pause_since(t))
    for s in steps:
        t=time.time(); say('== begin',s)
        if s=='crash': victim=lab.primary(); f=lambda:lab.crash(victim)
        elif s=='wipe': f=lambda:lab.wipe(victim)
        elif s=='rejoin': f=lambda:(lab.start(),lab.wait_ready(120))
        elif s=='start': f=lab.start
        elif s=='ready': f=lambda:lab.wait_ready(120)
        elif s=='ckpt': f=lambda:wait_for_checkpoints(lab,timeout=100)
        elif s.startswith('perfv'): f=lambda:perf(victim,float(s[5:]),'victim').wait()
        elif s.startswith('perf'): f=lambda:perf(lab.primary(),float(s[4:]),'steady').wait()
        else: f=lambda:time.sleep(float(s))
        try: p=pause_caused_by(load,f)
        except Exception as e: say('== failed',s,e); break
        say('== end',s,f'pause {p:.0f} in {time.time()-t:.1f}')
    [Path(f'/var/tmp/office/{name}.{m.name}').write_bytes(m.log.read_bytes()) for m in lab.machines() if m.log.exists()]
    if os.environ.get('FIN'):
        r=load.finish(); json.dump(r,open(f'/var/tmp/office/{name}.json','w')); say(r.summary())
    stop=True
  return 0
run_script(main)
