# A token that was never good wrote as its issuer's first role

**Who found it.** An independent check of [the fix for an issuer's second role](issuers-second-role-strands-saved-writes.md), which caused it.

**How it showed.** An issuer with the role `staff` gained `phone`. A later token named no role, so every edge refused it. Yet a phone that had saved adds under it got them counted as staff's.

**Cause.** `Pass::earlier_caller` gave the former role to any token without one, whenever it was issued.

**Fix.** The entry with the former role also has the time of the change, or of the issuer's removal. A token with a later `iat` does not get that role.

**Rejected.** The usual 60 s for clocks that differ: it would give the role away for a minute.

**Cost.** The time is by the operator's clock. If the issuer's is ahead, writes under a token from those last seconds wait, unless the present token allows them. So do those under a later token that an edge took before it had heard of the change.

**Left.** A token without `iat` still gets the former role. The same bytes could have been issued before the change, and to refuse them would strand saved writes.

**Tests.** The case `token-that-was-never-good-writes-as-the-issuers-first-role`, and `a_former_role_is_not_for_tokens_from_after_a_second_role_or_a_removal`.
