# In C#, a listener that fails silences the others

**Who found it.** An independent check of the clients and connectors, at `2c0f1acd`.

**How it showed.** A C# game listens to `news` and to `ads`. It unsubscribes from `news`, and has not disposed of that listener. From then on every `Pump` throws at it, as Unity logs and survives, and never gets to what was added later. So the listener of `ads` goes on showing an ad that has reached its cap, and `SyncAsync` never ends, though the sync has.

**Cause,** from reading. `DeliverChange` (sdk/unity/Runtime/Device.Events.cs) throws out of `Pump`'s loop, and the source stays in the list. Every `Pump` throws at the same place, so no later source is served. The game does see an exception each frame, which names only `news`. By reading, a withheld view (an updated game that is offline, a suspended join) or a product of over a million rows does the same, with no mistake of the game's.

**Fix.** `Pump` serves every source, and then throws the first exception. That also covers a handler of the game's that throws.

**Test.** The case `csharp-listener-that-fails-silences-the-others`.

**Cost.** Of several failures in one frame, only the first is thrown.
