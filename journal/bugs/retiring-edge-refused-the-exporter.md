# An edge that was handing over refused the exporter

**Who found it.** An independent check of the operator's tools.

**How it showed.** After an interrupted `cluster retire` and a `rotate seal-key`, every `export --once` failed.

**Cause.** A retired edge is given no new seal key, and `/v1/export` asked for the present one, though it seals nothing.

**Fix.** That route needs no seal key.

**Tests.** `export-fails-after-an-interrupted-retire-and-a-rotation`.

**Cost.** None.
