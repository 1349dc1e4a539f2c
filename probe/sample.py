import os,sys,time
out=open(sys.argv[1],'w'); end=time.time()+float(sys.argv[2]); last={}; nxt=0; rt=[]
def rd(p):
    try:
        with open(p) as f: return f.read()
    except OSError: return ''
while time.time()<end:
    now=time.time()
    if now>=nxt:
        nxt=now+1; rows=[]; rt=[]
        for p in filter(str.isdigit,os.listdir('/proc')):
            try: ts=os.listdir(f'/proc/{p}/task')
            except OSError: continue
            for t in ts:
                s=rd(f'/proc/{p}/task/{t}/stat')
                if not s: continue
                n=s[s.index('(')+1:s.rindex(')')].replace(' ','_'); f=s[s.rindex(')')+2:].split(); u,k=int(f[11]),int(f[12])
                a=last.get(t,(u,k)); last[t]=(u,k)
                if u+k-sum(a)>=8: rows.append((u+k-sum(a),f'{n}:{p}/{t}={u-a[0]}+{k-a[1]}'))
                if u+k-sum(a)>=1 and not n.startswith(('kworker','python','perf')): rt.append((p,t,n))
        m={l.split(':')[0]:int(l.split()[1])>>10 for l in rd('/proc/meminfo').splitlines()}
        print(f'CPU {now:.2f}',rd('/proc/stat').split('\n')[0],*(f'{k}={m[k]}' for k in('MemFree','Dirty','Writeback','Shmem','Cached')),file=out)
        print(f'TOP {now:.2f}',*[r for _,r in sorted(rows,reverse=True)],file=out,flush=True)
    for p,t,n in rt:
        s=rd(f'/proc/{p}/task/{t}/stat')
        if s and s[s.rindex(')')+2]=='D':
            print(f'D {now:.2f} {n}:{p}/{t}','<'.join(l.split()[1].split('+')[0] for l in rd(f'/proc/{p}/task/{t}/stack').splitlines()[:9]),file=out)
    time.sleep(.04)
