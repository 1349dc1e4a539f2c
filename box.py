#!/usr/bin/python3
"""bench/table, with a timeline and the logs."""
import sys,runpy,time,re,os
sys.path.insert(0,'bench')
from harness import load,lab,share_rows
T=time.time(); L=[]; print('T0',time.strftime('%M:%S'))
i0=load.Load.__init__; x0=lab.Lab.__exit__; a0=lab.Lab._act
def init(s,*a,**k): i0(s,*a,**k); L.append(s)
def act(s,*a): t=time.strftime('%M:%S'); r=a0(s,*a); print(t,a[0],r,time.strftime('%M:%S')); return r
def ex(s,*a):
  for l in L[:1]:
    R=[r for r in l.rows if r['phase']!='connecting']; n=int(os.environ.get('N',10))
    if R: print(time.strftime('%M:%S',time.gmtime(R[0]['time'])),' '.join(f"{sum(r['requests_per_second'] for r in c)/len(c)/100:.0f}/{sorted(r.get('p50_ms',0) for r in c)[len(c)//2]:.0f}/{max(r['pause_ms'] for r in c):.0f}" for c in (R[i:i+n] for i in range(0,len(R),n))))
  if os.environ.get('LOGS') and L and R:
    since=time.strftime('%Y-%m-%dT%H:%M:%S',time.gmtime(R[0]['time']+24))
    for f in 'abc':
      for x in (s.folder/f'{f}.log').read_text().splitlines():
        m=re.search(r'of (?:up to )?(\d+) ms',x)
        if x<since or x[0]!='2': continue
        if m and 'not the one' in x:
          if int(m[1])>400: print(f,x[14:19],'lag',m[1],'cut'*('cutting' in x),end='; ')
        else: print(f,x[14:21],re.sub(r"info: |its server|Longest waits in ms|Meanwhile|pauses? of( up to)?| or writing a checkpoint|'s server was|\w+ \d(,|$)| was",'',x[25:])[:170])
  L.clear(); sys.stdout.flush(); x0(s,*a)
load.Load.__init__=init; lab.Lab.__exit__=ex; lab.Lab._act=act
sys.argv[0]='bench/table'; runpy.run_path('bench/table',run_name='__main__')
