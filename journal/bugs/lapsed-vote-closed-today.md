# A lapsed vote closed today

An independent check of the core found it: `stalled-edge-closes-today-on-a-lapsed-vote`. Two clocks were wrong, 33 s apart, while a third edge's disk stalled. That edge joined their votes, and every edge closed today.

A vote's life began when its hello was handled, so the time in the inbox did not count. To subtract that wait would have left slow links.

Every message already says how many of the receiver's bytes its sender has had. The receiver knows when it sent those, and the message cannot be older. Votes now age from then.
That needs no new field, so it holds beside edges of `2c0f1acd` too. The case is the test.

Cost: a vote loses up to a round more of its 20 s at each hop, and does not cross a link that works only one way.
