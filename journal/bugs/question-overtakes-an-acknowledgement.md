# A wiped keeper lost a second on every other page of its backlog

**How it showed.** 5 of 1,000 new histories of `driftwood-lab sim --absences` had not settled 30 s after healing (seeds 20000267, 20000356, 20000608, 20000809 and 20000904, at `3765a90`). A keeper was still asking for pages of batches.

**Cause.** An edge drops a question while its last answer to that peer is still being sent. The question for the next page leaves together with the word that the last page has arrived. If it came first it was dropped, and repeated only after a second.

**Fix.** A later question shows that the peer is done with the last answer, so that answer is withdrawn. All five histories now agree in 3 s. It costs eight bytes for each peer.

**Test.** `no_page_of_a_backlog_waits_for_its_question_to_be_repeated`, with the planted bug `question-waits-behind-a-finished-answer`.

**The same for questions.** A question that goes in pieces was still on its way, for its sender, until its last piece was acknowledged. If the answer came first, the next question was dropped.
Two more bytes in each message made the test meet that: 60 pages took 5.5 to 11.1 s, depending on the size of a piece. An answer now withdraws its question, and they take 2.5 s at every size.
