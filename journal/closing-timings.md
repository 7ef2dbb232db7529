# The timings at 965ef0d8

The question was whether streams, `persist`, `out=` and sections had cost the main job anything, and whether the harder target's sizes run at all.
Three idle 32-core EPYC machines ran these, one after another. [Performance](../docs/performance.md) has the figures that users need, and `benchmarks/results` each call of the main job.
Later commits, which changed retries and waves, were not timed.

## The main job against earlier commits

Two commits took turns three times, each with its own environment and benchmark, and two calls on a new cluster. Figures are floors.

| Model | f0e4781 | 965ef0d8 | MPI |
|---|---|---|---|
| Noise | 1.33 (1.29-1.68) | 1.32 (1.28-1.37) | 1.23 (1.21-1.25) |
| Smooth | 0.80 (0.77-0.97) | 0.80 (0.75-0.89) | |
| Unchanged | 0.41 (0.38-0.44) | 0.39 (0.37-0.40) | |

Nothing was gained or lost. The aims of MPI's time for noise and of 0.6 for a smooth model are still missed.
The manual had 0.73 for a smooth model, from 849ce52. Here half of the calls are a cluster's first, and three calls on one cluster, on the next machine, gave 0.73 (0.72-0.82).

On that machine, with noise, the baseline a295d4d took 1.36 (1.31-1.41) and 965ef0d8 1.38 (1.26-1.63). So with noise we are no faster than the baseline.
Our second calls took 1.26 to 1.28 against its 1.31 to 1.35, but our first calls 1.47 to 1.63 against 1.38 to 1.41. Each of ours followed another benchmark that had just freed much memory. We did not test whether that is why.
The baseline's own `fn` multiplies by a number, and ours by a row. It does not compress, so no other model was run on it.

The runs with faults were to be five of each kind. A limit of 75 s on each command left four, and we do not know how far the fifth had come.

## Streams

The uncounted first calls took 0.53 floors with apertures of 0.2, and 0.38 with 0.1. On a host with other tenants, 831ae81d had taken 0.62 (0.50-1.01) and 0.40 (0.32-0.63), and MPI without slabs 1.07.

## The harder target

- **1,200 processes.** Of the first call's 26.7 s, 4.4 were the broadcast, 15.7 the map and 5.8 the round. Later calls took 3.8 to 3.9, 11.2 to 11.6 and 1.8 to 2.9.
  At least 37 of the 200 nodes went silent and came back in the first, and 792 of 800 workers had items in its result. The host kept the cores waiting for 569 s in all, beside 1,531 s of work. A call of one item took 78, 26 and 26 ms.
- **30 GB.** The broadcast was all but a second of each call. A node's peak was 30.1 GB, or 36.1 while the model was replaced.
- **45 GB.** The first run timed out at 210 s with every item mapped, and we feared a hang. The second, with 310 s, gave the right image: 149 s of map and 70 s of round.
  Nodes moved 104 GB to one shared disk, which filled. One node sat out, the report counts 900 items mapped again, and nodes sent 26 partials each. Workers were 5% busy.
  A node of 20 GB has a share of 11 GB, yet for most of the map over 95 GB of the machine was free. Even a share of 5 GB spilled half of its size. So nodes seem to spill too early, or to count Windows as too large. [We traced it later](large-sums.md).

The script takes the job, its megabytes, the layout and a node's memory: `procs 0 200x4 600MB`, `model 30000 2x8 38GB` or `image 45000 4x4 20GB`.
It defines `P`, `S`, `N` and `W` from those, `c` as `Cluster.local`, `T` as `ThreadPoolExecutor`, and `call(f, n)` as a timed `c.map_reduce(f, tf.add, range(n))`. Then:

```text
if P=='procs':
 for k in range(3):
  m=make_model('noise',2*10**7,k);n=N*W*10
  def f(i,s=1):
   time.sleep(s);y=i*(len(m)-1)//n;x=i*37%800
   return tf.Window(m[y:y+2,x:x+50]*2,(y,x,0),m.shape),{os.getpid():1}
  r,p=call(f,n);print('workers',len(p),'procs',len(psutil.Process().children(True)),'right',r.tobytes()==tf.serial_map_reduce(lambda i:f(i,0)[0],tf.add,range(n)).tobytes())
 for k in range(3):t=time.time();assert c.map_reduce(abs,tf.add,[-1])==1;print(f'one item {time.time()-t:.3f}')
if P=='model':
 m=dict(zip('abcdef',T(6).map(lambda k:make_model('noise',S*10**6//6,k),range(6))));n=len(m['a'])
 def f(i):return np.array([v[i].view('u4').sum(dtype='u8')*np.uint64(i+1) for v in m.values()])
 for k in range(3):
  if k==1:list(T(6).map(lambda v:np.negative(v,out=v),m.values()))
  r=call(f,n);print('right',(r==sum(T(16).map(f,range(n)))).all())
if P=='image':
 Y=S//500;sh=(50*Y,2500,1000);b=np.random.default_rng(0).integers(1,2**18,(60,260,1000)).astype('f4')
 def g(i):
  y,x=i//10*50,i%10*250;return b[:sh[0]-y,:2500-x]*(i%7+1),y,x
 def f(i):d,y,x=g(i);return tf.Window(d,(y,x,0),sh)
 def undo(i):d,y,x=g(i);r[y:y+60,x:x+260]-=d
 for k in range(1):
  r=call(f,Y*10)
  for q in range(4):list(T(16).map(undo,[i for i in range(Y*10) if i//10%2*2+i%2==q]))
  print(r.nbytes/1e9,'GB right',not any(T(16).map(np.any,r)),flush=True);del r
```

## Each call

The same calls at f0e4781, in turn with those of the manual's table, in milliseconds. None is slower now by more than its range.

| Call | 16 numbers | A million numbers | 400 arrays of 8 MB |
|---|---|---|---|
| `map_reduce` | 28 (23-29) | 164 (145-168) | 293 (262-322) |
| `submit` | 26 (23-34) | 146 (129-150) | 215 (193-234) |
| With `checkpoint=` | 161 (146-187) | 1375 (1014-1526) | 1007 (819-1129) |
| `accumulate`, adding to a sixteenth of the image | 29 (25-29) | 751 (616-836) | 247 (242-278) |

The worst gap is `imap` of large values, at 23 times the loop and 18 times `map_reduce`. It was not traced or mended.
The manual had 14.7 ms for a tiny job at fc3340b, from another script. Both commits took 23 ms or more in this one:

```text
import sys,time,tempfile,statistics as s,numpy as np,treefold as tf
from operator import add
def T(name,f,ok,n):
 w=[]
 try:
  for _ in range(n+(n>3)):t=time.time();r=f();w+=[time.time()-t];assert np.all(r==ok),name
 except (AttributeError,TypeError):return
 print(name,'%.4g'%(1e3*s.median(w)),end='; ',flush=True)
def k(i,im):im[i%len(im)]+=1
with tf.Cluster.local(2,8) as c:
 c.map_reduce(lambda i:time.sleep(.05) or 1,add,range(64))
 for tag,n,z,R in[('tiny',16,0,30),('many',10**6,0,1),('big',400,10**6,1)]:
  I=range(n);f=(lambda i:np.full(z,i)) if z else abs;ok=sum(I);print('\n'+tag,end=' ms: ')
  T('loop',lambda:sum(map(f,I)),ok,R)
  T('map_reduce',lambda:c.map_reduce(f,add,I),ok,R)
  T('submit',lambda:c.submit(f,add,I).result(),ok,R)
  T('ckpt',lambda:c.map_reduce(f,add,I,checkpoint=tempfile.mkdtemp()),ok,min(R,3))
  T('acc',lambda:tf.accumulate(k,I,shape=(16,z//16 or 1),cluster=c),n//16,R)
  T('imap',lambda:sum(c.imap(f,I)),ok,R)
  T('persist+sum',lambda:c.map_reduce(lambda v:v,add,c.persist(f,I)),ok,R)
  T('out',lambda:c.map_reduce(lambda i:np.full(z or 4,i),add,I,out=np.zeros(z or 4,int)),ok,R)
print()
```

## Untuned inputs

`python -m benchmarks.untuned`, with today's cases for both commits. Four groups of cases ran at once, on eight cores each. These are seconds, from three runs in turn, or from one in the last three columns.
Only `eight-items` has a median above the old range: 31, 38 and 40 ms, against 31, 31 and 34.
At f0e4781 the benchmark stopped with a `ValueError` about an array's truth value on the two cases of Windows, and so skipped two more. We did not look into it.

| Case | The loop | `cluster` at f0e4781 | `cluster` now | `serial` | `embedded` | `submit` |
|---|---|---|---|---|---|---|
| `eight-items` | 0.00 | 0.03 (0.03-0.03) | 0.04 (0.03-0.04) | 0.01 | 0.03 | 0.04 |
| `range` | 0.71 | 1.83 (1.78-2.05) | 0.99 (0.81-1.25) | 5.66 | 0.97 | 1.47 |
| `ints` | 0.17 | 0.93 (0.87-0.97) | 0.53 (0.47-0.66) | 1.29 | 0.54 | 0.60 |
| `dicts` | 0.21 | 6.64 (6.46-7.78) | 1.72 (1.28-1.94) | 1.34 | 1.57 | 1.97 |
| `strings` | 0.22 | 1.31 (1.29-1.32) | 0.83 (0.70-0.94) | 1.29 | 0.76 | 0.90 |
| `generator` | 0.29 | 2.46 (2.27-2.59) | 0.70 (0.67-0.83) | 0.61 | 0.60 | 0.58 |
| `yielded-dicts` | 0.12 | 7.24 (6.68-8.03) | 1.61 (1.41-1.65) | 0.32 | 1.47 | 1.29 |
| `numbered-dicts` | 0.13 | 3.81 (3.60-4.04) | 0.95 (0.80-1.15) | 0.59 | 0.91 | 0.98 |
| `object-items` | 0.04 | 4.63 (4.60-4.84) | 1.01 (1.00-1.33) | 0.30 | 1.12 | 2.04 |
| `rows` | 1.54 | 1.55 (1.44-1.70) | 1.38 (1.32-1.62) | 2.13 | 1.61 | 1.32 |
| `tiny-arrays` | 1.57 | 11.37 (9.95-11.46) | 4.39 (3.87-5.09) | 2.08 | 3.78 | 2.82 |
| `row-views` | 0.42 | 4.20 (3.42-4.49) | 1.78 (1.74-2.28) | 0.62 | 1.64 | 1.15 |
| `dataclass-items` | 0.10 | 7.46 (6.85-7.83) | 1.09 (1.00-1.33) | 0.49 | 1.08 | 0.98 |
| `captured-arrays` | 0.47 | 1.57 (1.36-1.60) | 1.40 (1.38-1.69) | 0.44 | 1.06 | 0.82 |
| `captured-dict` | 0.60 | 2.70 (2.12-2.84) | 1.75 (1.48-2.48) | 1.07 | 1.96 | 0.95 |
| `captured-list` | 0.11 | 2.50 (2.09-3.07) | 1.77 (0.92-2.29) | 0.49 | 1.59 | 0.49 |
| `list-result` | 0.33 | 4.03 (3.67-4.19) | 1.03 (0.96-1.15) | 3.96 | 1.05 | 1.03 |
| `records-result` | 0.55 | 2.48 (1.88-2.54) | 0.59 (0.55-0.69) | 1.13 | 0.50 | 0.52 |
| `arrays-result` | 0.42 | 1.62 (1.50-1.67) | 0.75 (0.68-1.07) | 0.98 | 0.68 | 1.32 |
| `string-result` | 0.72 | 0.16 (0.15-0.17) | 0.17 (0.15-0.17) | 0.20 | 0.16 | 0.13 |
| `set-result` | 0.23 | 2.05 (1.89-2.22) | 1.14 (1.02-1.41) | 4.18 | 1.12 | 1.07 |
| `counter-result` | 0.55 | 1.22 (1.21-1.49) | 0.99 (0.81-1.19) | 2.81 | 0.80 | 0.94 |
| `frame-result` | 1.02 | 1.36 (1.33-1.43) | 1.04 (0.86-1.28) | 2.80 | 0.97 | 0.56 |
| `sparse-result` | 1.19 | 0.62 (0.53-0.64) | 0.53 (0.46-0.61) | 0.72 | 0.59 | 0.27 |
| `small-array-result` | 1.79 | 1.16 (1.14-1.36) | 1.34 (1.16-1.36) | 5.54 | 1.24 | 1.16 |
| `dataclass-result` | 1.98 | 2.00 (1.74-2.04) | 1.23 (1.06-1.42) | 5.06 | 1.13 | 1.06 |
| `dict-of-arrays` | 1.68 | 0.85 (0.79-1.23) | 0.96 (0.83-1.09) | 1.75 | 1.00 | 0.95 |
| `scattered-windows` | 2.10 | not run | 1.10 (0.97-1.15) | 3.35 | 0.85 | 0.95 |
| `in-line-windows` | 1.74 | not run | 0.44 (0.41-0.46) | 1.49 | 0.43 | 0.43 |
| `uneven-sizes` | 0.03 | 0.68 (0.67-0.88) | 0.69 (0.64-0.78) | 0.26 | 0.62 | 0.82 |
| `one-huge-string` | 0.02 | 0.75 (0.72-0.81) | 0.75 (0.72-0.81) | 0.23 | 0.70 | 1.10 |
| `large-neighbours` | 0.04 | not run | 0.39 (0.37-0.41) | 0.30 | 0.40 | 0.37 |
| `costly-tail` | 2.03 | not run | 0.59 (0.58-0.68) | 2.00 | 0.61 | 0.59 |
| `costly-middle` | 2.09 | 0.70 (0.60-0.82) | 0.66 (0.64-0.67) | 2.13 | 0.58 | 0.62 |

## Not run

Spark, other layouts, fast links, uneven shots, a full node and the hundred callers were not timed again. The manual marks their figures.
