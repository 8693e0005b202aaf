# What we read, what we take and what we leave

> `Causal`, `DotStore` and the other stand-alone types that are named here were [removed](only-the-product.md), and are in `9cbd458`.

We checked the sources against their abstracts, authors' posts and published notes, not their full texts; finer points, and
the sources marked *, are from memory. Figures about running Lasp come from the starting design; we did not repeat them.

## Lasp

Meiklejohn and Van Roy, "Lasp: A Language for Distributed, Coordination-Free Programming", PPDP 2015.

Lasp joins deterministic dataflow to state-based CRDTs. Its point is that a program can look non-monotone, with elements
coming and going, while every state underneath only grows. Its large example is an advertisement counter.

**We take** the model. Every variable is a lattice. Operators carry their inputs' metadata, so an output merges like an input.
We take the list of operators, and the read that waits for a threshold. That read is safe only if its condition stays true
once true (Kuper and Newton, "LVars", FHPC 2013*). So our `Threshold` is built from monotone parts, and the one way
round that is named `assume_monotone`. Our wait returns nothing: the value at the moment of waking depends on timing.

**We leave** its sets, which keep a tag for every add and never drop one. We leave its operators too. When the starting design
ran them, the product kept a removed pair in 102 of 200 runs, and a cap crossing took 5.5 s to reach a view of 200 x 60 rows.
And we leave its way of capping an ad, which removes the ad: raising the cap cannot then bring it back.

## Delta-state CRDTs

Almeida, Shoker and Baquero, "Delta State Replicated Data Types", arXiv:1603.01529, 2016.

A write returns a delta, which is a small value of the state's own lattice. Deltas can be joined into groups and merged any
number of times. Causal types are a store of dots plus one causal context: a dot in the context but not in the store is removed.

**We take** all of that. `Lattice::merge` takes states and deltas alike. `Causal` is the context, and a `DotStore` is the store.
Maps nest under one context. `laws::check_deltas` tests the paper's promise on every type.

**We leave** its condition that deltas be merged in causal order, which is what lets a context be a plain version vector.
Ours is a `DotSet` of runs, which may have gaps and is a version vector when it has none. So any delta can be merged at any
time. The price: while a delta is missing, a replica can show a value beside one that replaced it. Repair ends that.

**We add** an index from dot to entry. The paper's join is defined over both whole stores. Ours visits only what the delta names.

Enes, Almeida, Baquero and Leitão ("Efficient Synchronization of State-based CRDTs", ICDE 2019*) found that naive forwarding of
deltas can cost as much as sending states. Their cures are to send nothing back to where it came from, and to forward only
what was new. That is one reason why `merge` says whether it changed anything.

## Dotted version vectors

Preguiça, Baquero, Almeida, Fonte and Gonçalves, "Dotted Version Vectors: Logical Clocks for Optimistic Replication", 2010.
Also the post "Dotted Version Vectors In Riak", and github.com/ricardobcl/Dotted-Version-Vectors.

One version vector over several concurrent values cannot tell which of them a writer saw, so in Riak such values piled up.
Giving each value the dot of the write that made it fixes this, and the clock needs entries only for servers.

**We take** both halves: a dot on each value, apart from the context; and actors only for servers, never for phones.

**We leave** a clock for each key. With 40,000 keys and 300 writers that is up to 12 million entries. We keep one context a variable.

**We heed** Riak's bug kv679, as the starting design tells it: a replica that forgets its state reuses dots, and new writes vanish.
An actor may outlive a restart only if the disk is known to be current. If a dot is reused all the same, `Causal` drops both
entries at every replica that meets both, so replicas at least agree.

## Causal-length sets

Yu and Rostad, "A Low-Cost Set CRDT Based on Causal Lengths", PaPoC 2020, doi:10.1145/3380787.3393678.

An element's adds and removes alternate, so one number says how far its history has gone. Odd is present. Merge is max.

**We take** it whole, for sets that phones write: no writer needs a name. **We leave** it out of the catalog, because it keeps
removed elements and an add does not always beat a concurrent remove. [sets.md](sets.md) measures both.

## Counters inside maps

Baquero, Almeida and Lerche, "The problem with embedded CRDT counters and a solution", PaPoC 2016, doi:10.1145/2911151.2911159.
Weidner and Almeida, "An Oblivious Observed-Reset Embeddable Replicated Counter", PaPoC 2022. Issue 98 of basho/riak_dt.

Removing a counter while its writer adds to it is a known trap. Riak brings back what was removed. Later state-based designs
lose the concurrent add. The 2022 counter does neither, but it ships operations and needs them in order, which we cannot promise.
[removing-from-maps.md](removing-from-maps.md) says what we did.
