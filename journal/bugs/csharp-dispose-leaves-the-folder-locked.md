# In C#, dispose leaves the folder locked

**Who found it.** An independent check of the clients and connectors, at `2c0f1acd`.

**How it showed.** A C# game writes from a worker, as the guide advises. Its own thread disposes of the device and opens it again, as the guide's `OnDisable` and `OnEnable` do. `Dispose` returns while the worker's call still holds the folder, so the open fails with `Locked`, and the game has no device.

**Cause,** from reading. `Dispose` (sdk/unity/Runtime/Device.cs) only disposes of a `SafeHandle`, which puts off `driftwood_close` until other threads' calls have ended. The C interface has no `shut_down` apart from freeing, as Kotlin and Python have.

**Fix.** The C interface has `driftwood_shut_down`, which `Dispose` calls first.

**Test.** The case `csharp-dispose-leaves-the-folder-locked`.

**Cost.** `Dispose` waits for a commit that another thread has begun.
