using System;
using System.Threading;
using static Driftwood.Native;

namespace Driftwood
{
    /// <summary>
    /// A replica in a folder, which works offline. No call waits for the network, and any thread may
    /// read and write. A key is a long, int, bool, double, string or byte[], or an object[] of them.
    /// </summary>
    public sealed partial class Device : IDisposable
    {
        readonly Handle device;
        int isDisposed;

        /// <summary>Which build the library is: its release and commit, and its storage and protocol versions.</summary>
        public static string Version => Marshalling.Text(driftwood_version());

        /// <summary>Opens the device in its folder, or makes a new one there.</summary>
        public Device(Options options)
        {
            using (var call = new Marshalling())
            {
                var native = new Native.Options
                {
                    Folder = call.Pin(options.Folder),
                    WitnessFolder = call.Pin(options.WitnessFolder),
                    Sql = call.Pin(options.Sql),
                    Edges = call.PinTexts(options.Edges),
                    EdgeCount = (IntPtr)options.Edges.Length,
                    CaPem = call.Pin(options.CaPem),
                    Token = call.Pin(options.Token),
                    SyncIntervalMs = checked((uint)options.SyncInterval.TotalMilliseconds),
                    PatienceMs = checked((uint)options.Patience.TotalMilliseconds),
                    DiskBytesMax = options.DiskBytesMax,
                    Proxy = options.Proxy == null ? IntPtr.Zero : call.Pin(options.Proxy),
                    Role = options.Role == null ? IntPtr.Zero : call.Pin(options.Role),
                };
                Check(driftwood_open(ref native, out var opened));
                device = new Handle(opened, driftwood_close);
            }
            WatchSyncs();
        }

        /// <summary>Stops syncing and listening, and unlocks the folder. There is nothing to flush.</summary>
        public void Dispose()
        {
            if (Interlocked.Exchange(ref isDisposed, 1) != 0) return;
            // The handle is freed only once no other thread's call is using it.
            driftwood_shut_down(device);
            device.Dispose();
            EndEvents();
        }

        /// <summary>Holds a variable or view from now on, across launches too. Syncs fill it.</summary>
        public void Subscribe(string name) => Call(call => driftwood_subscribe(device, call.Pin(name)));

        /// <summary>Forgets what was downloaded of it. The device's writes stay.</summary>
        public void Unsubscribe(string name) => Call(call => driftwood_unsubscribe(device, call.Pin(name)));

        /// <summary>Saves all in one commit, or none. Returns how many the device has ever saved.</summary>
        public ulong Write(params Write[] writes)
        {
            ulong saved = 0;
            Call(call =>
            {
                var native = Array.ConvertAll(writes, write => new RowWrite
                {
                    Write = new Native.Write
                    {
                        Operation = write.Operation,
                        Variable = call.Pin(write.Variable),
                        Key = call.PinValues(write.Key),
                        KeyLength = (IntPtr)write.Key.Length,
                        Number = write.Number,
                    },
                    Columns = call.PinColumns(write.Columns),
                    ColumnCount = (IntPtr)write.Columns.Length,
                });
                return driftwood_write_rows(device, call.Pin(native), (IntPtr)native.Length, out saved);
            });
            return saved;
        }

        /// <summary>Adds to a counter. Like every write, it is on disk when it returns.</summary>
        public ulong Add(string variable, object key, long amount = 1) => Write(Driftwood.Write.Add(variable, key, amount));

        /// <summary>Puts the key in a set, or raises its flag.</summary>
        public ulong Insert(string variable, object key) => Write(Driftwood.Write.Insert(variable, key));

        /// <summary>Takes the key out of a set, if this device knows it to be there.</summary>
        public ulong Remove(string variable, object key) => Write(Driftwood.Write.Remove(variable, key));

        /// <summary>Offers a number to a maximum or a minimum.</summary>
        public ulong Offer(string variable, object key, long number) => Write(Driftwood.Write.Offer(variable, key, number));

        /// <summary>Puts a row in a table. Returns it, with the defaults of the columns that were left out.</summary>
        public Row InsertRow(string table, params (string, object)[] columns)
        {
            var row = new Native.Rows();
            Call(call => driftwood_insert_row(device, call.Pin(table), call.PinColumns(columns), (IntPtr)columns.Length, out row));
            return Marshalling.Take(ref row)[0];
        }

        /// <summary>Changes some columns of a row that this device holds.</summary>
        public ulong UpdateRow(string table, object key, params (string, object)[] columns) => Write(Driftwood.Write.UpdateRow(table, key, columns));

        /// <summary>Removes a row, if this device holds it.</summary>
        public ulong DeleteRow(string table, object key) => Write(Driftwood.Write.DeleteRow(table, key));

        /// <summary>The first writes after this number that are not safe, one row for each operation.</summary>
        public Row[] Undelivered(long after = 0)
        {
            Check(driftwood_undelivered(device, (ulong)after, out var rows));
            return Marshalling.Take(ref rows);
        }

        /// <summary>Lets go of a refused or waiting write, which is never sent again, or of all that are in doubt.</summary>
        public void Discard(long write) => Check(driftwood_discard(device, (ulong)write));

        /// <summary>The rows that start with the key and follow the row, in order. A limit of zero is none.</summary>
        public Row[] Rows(string name, object key = null, Row after = null, uint limit = 0)
        {
            object[] start = key == null ? new object[0] : Marshalling.Parts(key), last = after?.Values ?? new object[0];
            var rows = new Native.Rows();
            Call(call =>
            {
                var query = new Native.Query
                {
                    Key = call.PinValues(start),
                    KeyLength = (IntPtr)start.Length,
                    After = call.PinValues(last),
                    AfterLength = (IntPtr)last.Length,
                    Limit = limit,
                };
                return driftwood_rows(device, call.Pin(name), ref query, out rows);
            });
            return Marshalling.Take(ref rows);
        }

        /// <summary>Answers one SELECT from what the device holds. $1 stands for the first parameter.</summary>
        public Row[] Query(string sql, params object[] parameters)
        {
            var rows = new Native.Rows();
            var values = Marshalling.Parts(parameters);
            Call(call => driftwood_query(device, call.Pin(sql), call.PinValues(values), (IntPtr)values.Length, out rows));
            return Marshalling.Take(ref rows);
        }

        /// <summary>The rows of a query once it has any, or none after the timeout. It must then have some for good. It blocks.</summary>
        public Row[] WaitFor(TimeSpan timeout, string sql, params object[] parameters)
        {
            var rows = new Native.Rows();
            var values = Marshalling.Parts(parameters);
            var timeoutMs = checked((uint)timeout.TotalMilliseconds);
            Call(call => driftwood_wait_for(device, call.Pin(sql), call.PinValues(values), (IntPtr)values.Length, timeoutMs, out rows));
            return Marshalling.Take(ref rows);
        }

        /// <summary>How many rows there are.</summary>
        public ulong Count(string name)
        {
            ulong count = 0;
            Call(call => driftwood_count(device, call.Pin(name), out count));
            return count;
        }

        /// <summary>What this device knows of one key of a variable that it may write.</summary>
        public object Value(string variable, object key)
        {
            var parts = Marshalling.Parts(key);
            var value = new Native.Value();
            Call(call => driftwood_value(device, call.Pin(variable), call.PinValues(parts), (IntPtr)parts.Length, out value));
            return Marshalling.FromNative(value);
        }

        /// <summary>How far the writes have come.</summary>
        public Status GetStatus()
        {
            Check(driftwood_status(device, out var status));
            return status;
        }

        /// <summary>Replaces the token, until the device is disposed. It must name the same subject.</summary>
        public void SetToken(string token) => Call(call => driftwood_set_token(device, call.Pin(token)));

        /// <summary>What `CURRENT_DATE` gives on this device. Use it in the keys of daily tallies.</summary>
        public DateTime Today()
        {
            Check(driftwood_today(device, out var date));
            return (DateTime)Marshalling.FromNative(date);
        }

        /// <summary>Has its days begin at the midnight of a zone so many minutes east of UTC, across launches too.</summary>
        public void SetUtcOffset(int minutes) => Check(driftwood_set_utc_offset(device, minutes));

        /// <summary>Replaces the edges' URLs, until the device is disposed.</summary>
        public void SetEdges(params string[] edges) => Call(call => driftwood_set_edges(device, call.PinTexts(edges), (IntPtr)edges.Length));

        static void Call(Func<Marshalling, int> body)
        {
            using (var call = new Marshalling()) Check(body(call));
        }
    }
}
