import sys,json,math,collections,re,glob
o,part=sys.argv[1:3]; d=f'{o}/{part}'
F=[json.loads(l) for l in open(d+'/faults.jsonl')]; L=json.load(open(d+'/load.json'))
t0=F[0]['start']-3; t1=F[-1]['end']; N=64; w=max(.5,(t1-t0)/N)
col=lambda t:int((t-t0)//w)
T=collections.defaultdict(list)
for f in glob.glob(d+'/[abc].log'):
  for l in open(f,errors='replace'):
    p=l.split()
    if l.startswith('TR') and len(p)>22:
      try: T[col(float(p[1]))].append({'s':int(p[2][1]),'r':p[4],**{k:int(v) for k,v in(x.split('=') for x in p[5:])}})
      except ValueError: pass
C=collections.defaultdict(list)
for x in L['timeline']: C[col(x['time'])].append(x)
ms=lambda v:str(min(9,max(0,int(math.log2(max(v,1)/12))))) # 3=96 5=384 7=1536 9=6144
pc=lambda v:str(min(9,max(0,int(v/10))))
mean=lambda v:sum(v)/len(v)
def row(n,f):
  s=''
  for c in range(N):
    try: s+=f(c)
    except (ValueError,ZeroDivisionError,IndexError): s+=' '
  print(n.ljust(4)+s.rstrip())
P=lambda c,k:[x[k] for x in T[c] if x['r']=='PRIM' and k in x]
print(part,f'w={w:.1f}',*[f"{f['kind'][:7]}@{col(f['start'])}+{f['end']-f['start']:.0f}{'!'*('error' in f)}" for f in F],f"worst={L['worst_pause_ms']:.0f} p50={L['p50_ms']:.0f} own={L['own_lag_ms']:.0f}",*re.findall(r'majority: (\d+)|Part \S+ (\w+)',open(o+'/out').read()))
row('wait',lambda c:ms(max(x['pause_ms'] for x in C[c]))); row('p50',lambda c:ms(mean([x['p50_ms'] for x in C[c]])))
row('up',lambda c:pc(mean([x['upload_mb_per_second'] for x in C[c]])/2))
for k in('busy','loop'): row(k,lambda c:pc(mean(P(c,k))))
row('lag',lambda c:ms(max(P(c,'lag')))); row('disk',lambda c:ms(max(P(c,'disk'))))
row('rest',lambda c:pc(mean([100*r/(100+r) for r in P(c,'rest')])+5)); row('link',lambda c:pc(100*mean(P(c,'linkfull'))))
def why(c):
  v,k=max((mean(P(c,k)),l) for k,l in(('win','w'),('ration','n'),('pace','p'),('read','d'))); return '.' if v<15 else k.upper() if v>55 else k
row('why',why)
for s in range(3):
  R=lambda c:[x for x in T[c] if x['s']==s]
  def st(c):
    x=R(c)[-1]
    if x['r']=='PRIM': return 'Q' if x['cut'] else 'P'
    if x['full']: return 'F'
    k='x' if x['xfer'] else ('w' if x['wish'] else 'r') if x['r']=='none' else 'c' if x['cut'] else 'b'
    return k.upper() if mean([y['busy'] for y in R(c)])>85 else k
  row(f's{s}',st); row('',lambda c:ms(max(x['lag'] for x in R(c))/4))
D=collections.Counter(); top=collections.defaultdict(list)
for l in open(o+'/samples'):
  p=l.split()
  if len(p)<4 or not t0<float(p[1])<t1: continue
  if p[0]=='D' and 'runt' in p[2] and 'sync' not in p[3]: D['<'.join(x[:18] for x in p[3].split('<')[:2])]+=1
  if p[0]=='TOP':
    seen=set()
    for x in p[2:]:
      n=re.split('[:/]',x)[0][-8:]
      if n not in seen: seen.add(n); top[n].append(sum(map(int,x.split('=')[-1].split('+'))))
print(*[f'{n}={sum(v)/(t1-t0):.0f}/{max(v)}' for n,v in sorted(top.items(),key=lambda e:-sum(e[1]))[:8]])
print(*[f'{k}={v}' for k,v in D.most_common(3)])
print(*[f'{int(a)>>20}M/{int(b)/1000:.0f}s' for f in glob.glob(d+'/[abc].log') for a,b in re.findall(r': (\d{8,}) of its \d+ bytes, in (\d+)',open(f,errors='replace').read())][:8],dict(collections.Counter(p[1] for p in L['pauses'] if p[3]>1500)))
