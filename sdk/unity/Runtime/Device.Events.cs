// Everything in this file belongs to the game's thread: the one that calls Pump.

using System;
using System.Collections.Generic;
using System.Runtime.ExceptionServices;
using System.Threading.Tasks;
using static Driftwood.Native;

namespace Driftwood
{
    public sealed partial class Device
    {
        /// <summary>A sync ended, whoever asked for it. If several did since the last pump, the latest.</summary>
        public event Action<SyncReport> Synced;

        /// <summary>A sync failed. Its writes are kept.</summary>
        public event Action<DriftwoodException> SyncFailed;

        readonly List<Source> sources = new List<Source>();

        /// <summary>
        /// Delivers events and completes tasks, here and now. Call it once a frame. If there is nothing
        /// to deliver, it neither waits nor allocates. If a listener or a handler fails, the others are
        /// served first, and then the first exception is thrown.
        /// </summary>
        public void Pump()
        {
            sources.RemoveAll(source => source.Handle.IsClosed);
            ExceptionDispatchInfo failure = null;
            // By place, since a handler may add sources or dispose of them.
            for (var place = 0; place < sources.Count; place++)
            {
                var source = sources[place];
                try
                {
                    while (!source.Handle.IsClosed && source.Deliver()) { }
                }
                catch (Exception error)
                {
                    failure = failure ?? ExceptionDispatchInfo.Capture(error);
                }
            }
            failure?.Throw();
        }

        /// <summary>Tells of the changes of a variable or view, until disposed. The first is a reset.</summary>
        public IDisposable Listen(string name, Action<Change> onChange)
        {
            var pointer = IntPtr.Zero;
            Call(call => driftwood_listen(device, call.Pin(name), out pointer));
            var listener = new Handle(pointer, driftwood_listener_free);
            sources.Add(new Source { Handle = listener, Deliver = () => DeliverChange(listener, onChange) });
            return listener;
        }

        /// <summary>Asks for a sync, as when the network comes back.</summary>
        public void RequestSync() => AskForSync().Dispose();

        /// <summary>A sync that covers every earlier write. Pump completes it, so await it and never wait.</summary>
        public Task<SyncReport> SyncAsync()
        {
            var watch = AskForSync();
            var task = new TaskCompletionSource<SyncReport>();
            Action<SyncReport> succeed = report => { watch.Dispose(); task.SetResult(report); };
            Action<DriftwoodException> fail = error => { watch.Dispose(); task.SetException(error); };
            sources.Add(new Source { Handle = watch, Deliver = () => DeliverSync(watch, succeed, fail), Cancel = task.TrySetCanceled });
            return task.Task;
        }

        Handle AskForSync()
        {
            Check(driftwood_sync(device, out var watch));
            return new Handle(watch, driftwood_sync_watch_free);
        }

        void WatchSyncs()
        {
            Check(driftwood_watch_syncs(device, out var pointer));
            var watch = new Handle(pointer, driftwood_sync_watch_free);
            Action<SyncReport> succeed = report => Synced?.Invoke(report);
            Action<DriftwoodException> fail = error => SyncFailed?.Invoke(error);
            sources.Add(new Source { Handle = watch, Deliver = () => DeliverSync(watch, succeed, fail) });
        }

        void EndEvents()
        {
            foreach (var source in sources.ToArray())
            {
                source.Handle.Dispose();
                source.Cancel?.Invoke();
            }
        }

        static bool DeliverChange(Handle listener, Action<Change> onChange)
        {
            if (!Check(driftwood_listener_poll(listener, 0, out var change))) return false;
            Row[] removed = Marshalling.Take(ref change.Removed), added = Marshalling.Take(ref change.Added);
            onChange(new Change { IsReset = change.IsReset != 0, Removed = removed, Added = added });
            return true;
        }

        static bool DeliverSync(Handle watch, Action<SyncReport> succeed, Action<DriftwoodException> fail)
        {
            Native.SyncReport report;
            try
            {
                if (!Check(driftwood_sync_watch_poll(watch, 0, out report))) return false;
            }
            catch (DriftwoodException error)
            {
                fail(error);
                return false;
            }
            succeed(new SyncReport { Safe = report.Safe != 0, Current = report.Current != 0, Denied = report.Denied != 0, Suspended = report.Suspended != 0, BytesUp = report.BytesUp, BytesDown = report.BytesDown, InDoubt = report.InDoubt, Waiting = report.Waiting, Refused = report.Refused });
            return false;
        }

        sealed class Source
        {
            public Handle Handle;
            /// <summary>Delivers an event if there is one, and says whether another may follow.</summary>
            public Func<bool> Deliver;
            public Func<bool> Cancel;
        }
    }
}
