import sys,gc,time, numpy as np
from dataclasses import replace
from simulator.streams import *
from simulator import node as nm
from simulator.scenario import NodeSpec
from treefold._core.job import goals as G
def run(nodes,workers,count,hot,seed=0,item_s=0.4):
    c=np.random.default_rng(seed).lognormal(0,.2,count); c*=item_s/c.mean()
    if hot: c[int(count*hot):int(count*(hot+.05))]*=10
    s=streamed_job(nodes,workers,8,item_s,partial_bytes=800_000_000,kind="sparse",has_windows=True,buffer_sizes=[KB,1500_000_000])
    s=replace(s,nodes=[NodeSpec(workers,128*10**9)]*nodes,heal_at=1e5,jobs=[replace(s.jobs[0],count=count,elapsed_s=[0.,*c.cumsum().tolist()],merge_s=1e-3)])
    nm.BUSY_TICK_S=.3
    w=World(s); w.overlaps.began=lambda *_:None; log=[]
    orig=G.Goals.deliver
    def d(self,g): log.append((round(g[0]/count,2),round(g[1]/count,2),round(w.clock.now,1),len(self_co(w)))); orig(self,g)
    def self_co(w):
        return next(o for o in gc.get_objects() if type(o).__name__=='Reduction' and o.holders).holders
    G.Goals.deliver=d; w.run_jobs(); G.Goals.deliver=orig
    return f"{nodes}x{workers} {count} hot {hot}: over {w.clock.now-c.sum()/nodes/workers:.1f} ideal {c.sum()/nodes/workers:.1f} {log}"
if __name__=="__main__":
    import multiprocessing as mp
    gc.set_threshold(100000,50,1000)
    with mp.Pool(3,maxtasksperchild=1) as p:
        print(*p.starmap(run,[(25,8,25000,.37),(25,8,25000,0),(37,8,37500,.37),(37,8,37500,.8),(16,8,16384,0),(20,8,29000,.1)],1),sep="\n")
