# Usage: lab history DIR | timeline.py DIR. Prints what followed the first fault.
import sys,json,collections
t0=json.load(open(sys.argv[1]+'/run.json'))['faults'][0]['start']
edges=[-200,-20,0,10,20,30,40,50,60,80,100,130,160,200,300,500,1000]
lo,hi=str(t0-300*10**6),str(t0+2000*10**6)
sub,told,n={},{},collections.defaultdict(collections.Counter)
def bucket(t):
    ms=(t-t0)/1e6
    return max([i for i,e in enumerate(edges) if e<=ms],default=-1)
for l in sys.stdin:
    if not lo<=l[5:5+len(lo)]<=hi: continue
    e=json.loads(l); b=bucket(e['t']); n[b][e['ev']]+=1
    if e['ev']=='submit': sub.setdefault(e['tx'],e['t']); n[b][e['tx'][3]]+=1
    if e['ev']=='told': told.setdefault(e['tx'],e['t'])
w=collections.defaultdict(list)
for tx,t in sub.items():
    if tx in told: w[bucket(t)].append((told[tx]-t)/1e6)
print('ms: minted at 0/1/2, locks, told per ms; p50 p99')
for i,e in enumerate(edges[:-1]):
    d=edges[i+1]-e; x=sorted(w[i]) or [0]
    print(e,'/'.join('%.0f'%(n[i][k]/d) for k in '012'),'%.0f %.0f; %.0f %.0f'%(n[i]['lock']/d,n[i]['told']/d,x[len(x)//2],x[len(x)*99//100]))
