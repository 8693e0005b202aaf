"""Compound tallies, views that are not monotone, and large writes, under faults."""
