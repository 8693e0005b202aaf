# A phone whose uploads were delayed stopped downloading

**How it showed.** Told to wait 60 s, it still listed a campaign 16 s and many syncs after its deletion.

**Cause.** It took `Retry-After` for the whole edge, so later syncs asked no edge at all.

**Fix.** The device remembers that the pause was for uploads. A sync that ends without having asked for its views asks such an edge for them alone.

**Test.** The case `delayed_phone_downloads_nothing`. **Cost.** One request for each such sync.
