"""Histories of rows that devices write. See ../README.md."""
