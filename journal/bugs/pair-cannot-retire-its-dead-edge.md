# A pair could not retire its dead edge

**Who found it.** An independent check of the core.

**How it showed.** `retire --gone` in a cluster of two waited for a majority for ever.

**Cause.** A majority of two electors is both.

**Fix.** The first elector votes alone if the operator gives up the second. Every quorum has the first, those of earlier versions too, so there is still one chain of layouts.

**Rejected.** To let either survivor vote alone. Edge 0 cannot tell a dead edge 1 from one across a split, nor can edge 1 tell that of edge 0. If both went ahead, two administrators would choose two layouts. So with the first elector dead the command still waits, and names `cluster replace`.

**Tests.** `pair-cannot-retire-its-dead-edge`, and `of_a_split_pair_whose_edges_are_each_given_up_only_one_side_chooses`.

**Cost.** That vote is on one disk, as every vote in a cluster of one is. With `--gone` counted as a lost disk, to forget it takes the loss of a second.
