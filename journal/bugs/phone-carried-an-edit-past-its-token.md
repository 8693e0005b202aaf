# A phone carries an edit past its token

An independent check of the edges found it, and [it is fixed](../ties.md): `phone-carries-an-edit-past-its-token`. A phone that crosses a split relays an edit that was written in order after an add. The other side shows the edit without the add, until the split heals.

`Unsettled::encrypt` gives devices the edits that follow counts like any others, and a device brings no totals.

To withhold such edits would cost crossing phones their `current`. To seal the token's levels with the edit needs a new format, and a token may have only a digest. We took the first.
