# Releasing

Nothing could be installed without the checkout. The command was 182 MB, `pip install` of `sdk/python` gave a package that could not be imported,
the Dockerfile had never been built, and every build called itself 0.1.0. The sizes here are of a command built without link-time optimisation.

| Question | Chosen | Not chosen |
|---|---|---|
| An image with no base needs a static command | `+crt-static` on the last crate only, so the release build's dependencies are reused. 40.9 MB stripped; the image is 17.3 MB. | musl, untried: it needs another Rust target, and every figure was measured with glibc |
| The image | umoci, which needs no daemon | The Dockerfile, which no test could build |
| The wheel | maturin, which knows UniFFI and works out the tag: `manylinux_2_34`, 3.5 MB | setuptools-rust, untried: it needs our own step for bindings, and auditwheel |
| Bindings are made from the library's symbols | Link with `-x`, which keeps only exported ones: 6.85 MB | Strip afterwards: 6.81 MB, but pip has no such step |
| Naming the commit | A leaf crate, in optimised builds only. A commit rebuilds it and the last crate of the command or library. | Debug builds too, which would relink their tests at each commit |

## What failed

- The first image was 10 kB. tar's `--no-recursion` also applied to the folders named before it, so the layer had no files. The check now compares the image's command with the released one.
- The check was to run the image with crun, which refused on the development machine: "cgroups in hybrid mode not supported". So it unpacks the image and runs
  its command as an ordinary process. The user, the volumes and life without `/etc/passwd` are untried.
