import argparse,sys,os,time,json,subprocess,threading,tempfile,ctypes,re,collections,shutil
from pathlib import Path
sys.path.insert(0,os.environ.get('M',os.path.dirname(__file__)))
import boot
binary,nodes,*variants=sys.argv[1:]
X=Path(os.environ['QX']); X.write_text('')
args=argparse.Namespace(binary=Path(binary).resolve(),nodes=int(nodes),shards=None,limit=120,most_gb=80,trace=None)
ctypes.CDLL(None).prctl(36,1,0,0,0)
def sample():
    c=list(map(int,open('/proc/stat').readline().split()[1:]))
    d=[l.split() for l in open('/proc/diskstats') if l.split()[2]=='vda'][0]
    t=[l.split() for l in open('/proc/net/snmp') if l.startswith('Tcp:')][1]
    f=int(re.search(r'pgfault (\d+)',open('/proc/vmstat').read())[1])
    return time.time(),dict(usr=c[0]/100,sys=(c[2]+c[5]+c[6])/100,steal=c[7]/100,kwr=int(d[7])/1e3,kseg=int(t[11])/1e3,dial=int(t[5]),kflt=f/1e3)
S=[]
def loop():
    os.nice(-15)
    while True: S.append(sample()); time.sleep(.02)
threading.Thread(target=loop,daemon=True).start()
at=lambda t:min(S,key=lambda s:abs(s[0]-t))[1]
with tempfile.TemporaryDirectory() as root:
    f=boot.Fleet(args,Path(root)); boot.say=lambda *a,**k:print('boot',round(k.get('served_s',-1)))
    try:
        f.boot('f'); time.sleep(4); seen=collections.Counter()
        for n,v in enumerate(variants):
            B=[args.binary,'bench',os.environ.get('W','workloads')+'/pileup.toml','--cluster',f.dir/'cluster.toml','--json','--prefix',f'p{n}x']
            X.write_text(v); began=time.time()
            r=json.loads(subprocess.run(B,stdout=subprocess.PIPE).stdout); t0=r['start_unix_s']
            print('==',v,f'setup {t0-began:.0f} el',r['elections'],'cores',round(r['node_cores']),'lag',round(r['generator']['lag_p99_ms']),'bad',r['violations'],r['unanswered'],*(f'{k[:3]}{x:.0f}' for k,x in r['p99_ms'].items()),'rot50',round(r['p50_ms']['rotation']))
            print('p99',*(round(x) for x in r['timeline']['p99_ms'][:20]))
            for k in S[0][1]:
                edges=[3,4,4.25,4.5,4.75,5,5.5,6,7,8]
                print(k,*(round((at(t0+b)[k]-at(t0+a)[k])/(b-a)) for a,b in zip(edges,edges[1:])),end='; ')
            c=collections.Counter(re.sub(r'\d+','',l.split(' ',1)[-1]).split(': ',1)[-1][:22] for p in f.dir.glob('nodes/*/node.log') for l in p.read_text().splitlines() if l[:19]>=time.strftime('%Y-%m-%dT%H:%M:%S',time.gmtime(t0)))
            print('\n',*c.most_common(4),r['failures'],flush=True)
    finally: f.kill()
