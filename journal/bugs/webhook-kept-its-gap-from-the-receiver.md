# A webhook kept its gap from the receiver

- **Found by** an independent case, `webhook-with-a-full-queue-misses-a-row-for-good`.
- **How it showed.** A row came and went while 32 MB of events waited. Only `status` said so.
- **Cause.** A queue must have a bound, and nothing carried word of it to the receiver.
- **Fix.** Each note of a gap also queues an event `rows.missed`, in the same transaction and beyond the bound. It is copied to the other senders as any event is. It names the time of the last look that was wholly recorded, so one gap is one event. Two SQL files that change the view during one recording now leave such a note too (`webhook-misses-a-row-after-two-applies`).
- **Cost.** The row is still missed, and the case now takes the report for it. The event is also sent if no row happened to come and go.
