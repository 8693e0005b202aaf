# A phone never tried an address that had once retired

**Who found it.** An independent check of phones.

**How it showed.** A new edge took a retired one's address, and the others retired. The application gave the phone that address, in vain.

**Cause.** The learned list of retired edges struck out configured addresses too.

**Fix.** A configured address that has retired is tried once no other answers.

**Tests.** The case `phone-shuns-addresses-that-serve-again`.

**Cost.** A phone that reaches no edge may show its token to a retired machine that still has its certificate, as a new phone with that configuration would.
