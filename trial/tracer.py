import json, threading, time, os, collections, re
from pathlib import Path
def cpu():
    cs=os.sched_getaffinity(0); t=[0]*8
    for l in open('/proc/stat'):
        w=l.split()
        if re.match(r'cpu\d',w[0]) and int(w[0][3:]) in cs: t=[a+int(b) for a,b in zip(t,w[1:9])]
    return t
def disks(lab_pid):
    o={}
    for l in open(f'/proc/{lab_pid}/mountinfo'):
        w=l.split()
        if w[2].startswith('7:') and w[4][-2:] in('/a','/b','/c'):
            try: s=open(f'/sys/dev/block/{w[2]}/stat').read().split()
            except OSError: continue
            o[w[4][-1]]=(int(s[2])/1953,int(s[6])/1953,int(s[9])/10,time.time())
    return o
def start(lab, path):
    out=open(path,'w',buffering=1); t0=time.time(); out.write(f"t0 {t0}\n")
    pids={}
    def status():
        c0=cpu(); last={}; sup=lab.status()['lab']['supervisor']; d0={}
        while True:
            time.sleep(.8)
            try: s=json.loads(lab.understudy("status","--json",check=False).stdout)
            except Exception as e: continue
            if not last: open(str(path)+'.json','w').write(json.dumps(s,indent=1)); last[0]=1
            c=cpu(); d=[a-b for a,b in zip(c,c0)]; c0=c; n=sum(d)
            line=f"{time.time()-t0:6.1f} idle{100*(d[3]+d[4])//n:3} st{100*d[7]//n:2} L{max(r.get('last_index',0) for r in s['groups'][0]['replicas'])}"
            try: d1=disks(sup)
            except OSError: return
            D={k:" r%.0f w%.0f u%.0f"%tuple((v[i]-d0[k][i])/(v[3]-d0[k][3]) for i in range(3)) for k,v in d1.items() if k in d0}; d0=d1
            for r in s["groups"][0]["replicas"]:
                if "lag_ms" not in r: line+=f" | {r['name']} -"; continue
                tr=r.get("transfer"); w=r["window"]
                line+=f" | {r['name']} {r['role'][:1]} {(r['rejoin'] or {}).get('state','')[:5]} lag{r['lag_ms']:.0f}{D.get(r['name'],'')} ck{r['checkpoint']['index']}/{r['checkpoint']['bytes']>>20}M"
                if tr: line+=f" T{tr['from']}{tr['fetched']>>20}/{tr['whole']>>20}"
                if r['role']=='primary': line+=f" w{w['bytes']>>10} {w['held_by'] or ''}"
                if r['why']: line+=f" !"
            out.write(line+"\n")
    def stacks():
        so=open(str(path)+'.stacks','w',buffering=1)
        while True:
            try: ms={m.name:m.processes() for m in lab.nodes() if m.name in 'abc'}
            except Exception: time.sleep(.2); continue
            cnt=collections.Counter()
            for _ in range(20):
                time.sleep(.05)
                for n,ps in ms.items():
                    for i,p in enumerate(ps[:3]):
                        try:
                            for t in os.listdir(f'/proc/{p}/task'):
                                st=open(f'/proc/{p}/task/{t}/stat').read(); state=st[st.rindex(')')+2]
                                if state=='D' or (state=='R' and t==str(p)):
                                    k='R' if state=='R' else '<'.join(l.split()[1].split('+')[0] for l in open(f'/proc/{p}/task/{t}/stack').read().splitlines()[:5])
                                    cnt[f"{n}{i}{'M' if t==str(p) else ''} {st[st.index('(')+1:st.rindex(')')]} {k}"]+=1
                        except OSError: pass
            so.write(f"== {time.time()-t0:.1f}\n"+"".join(f"  {v} {k}\n" for k,v in sorted(cnt.items()) if v>=4))
    for f in (status,stacks): threading.Thread(target=f,daemon=True).start()
