# Subscribing to a view that the phone computed emptied it

**How it showed.** A phone held `campaigns`, and so showed `ads`. After `subscribe("ads")` offline it showed nothing until its next sync.

**Cause.** The holder dropped the computed view for an empty state.

**Fix.** It goes on computing the view until the first download is whole, across restarts too.

**Tests.** `subscribing_offline_does_not_empty_a_view_that_the_phone_shows`; `a_computed_view_shows_until_its_first_download_is_whole_and_across_restarts`.

**Cost.** None.
