"""Histories of slices, changing claims and write policies. See ../README.md."""
