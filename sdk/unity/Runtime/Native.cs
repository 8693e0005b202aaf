// driftwood.h, for C#. IL2CPP can compile all of it ahead of time: every struct is blittable, and the
// library is given no delegate, since it never calls back.

using System;
using System.Runtime.InteropServices;

namespace Driftwood
{
    internal static class Native
    {
#if UNITY_IOS && !UNITY_EDITOR
        const string Library = "__Internal";
#else
        const string Library = "driftwood_sdk";
#endif
        const CallingConvention C = CallingConvention.Cdecl;
        const int Ok = 0, Pending = 1;

        /// <summary>Throws if the call failed. False if a poll found nothing.</summary>
        internal static bool Check(int result)
        {
            if (result == Ok || result == Pending) return result == Ok;
            throw new DriftwoodException((ErrorKind)result, Marshalling.Text(driftwood_error_message()));
        }

        internal enum Operation { Add, Insert, Remove, Offer, InsertRow, UpdateRow, DeleteRow }

        internal enum Type { Null, Bool, Integer, Real, Text, Bytes, Date, Timestamp, Numeric, Uuid }

#pragma warning disable 649 // The library assigns these fields.
        internal struct Options
        {
            public IntPtr Folder, WitnessFolder, Sql, Edges, EdgeCount, CaPem, Token;
            public uint SyncIntervalMs, PatienceMs;
            public ulong DiskBytesMax;
            public IntPtr Proxy, Role;
        }

        internal struct Value { public Type Type; public long Integer; public double Real; public IntPtr Bytes, Length; }

        internal struct Write { public Operation Operation; public IntPtr Variable, Key, KeyLength; public long Number; }

        internal struct Column { public IntPtr Name; public Value Value; }

        internal struct RowWrite { public Write Write; public IntPtr Columns, ColumnCount; }

        internal struct Query { public IntPtr Key, KeyLength, After, AfterLength; public uint Limit; }

        internal struct Rows { public IntPtr Count, Width, Columns, Values, Owner; }

        internal struct Change { public byte IsReset; public Rows Removed, Added; }

        internal struct SyncReport { public byte Safe, Current, Denied, Suspended; public ulong BytesUp, BytesDown, InDoubt, Waiting, Refused; }
#pragma warning restore 649

        /// <summary>A pointer that is freed once, and never while a call is using it.</summary>
        internal sealed class Handle : SafeHandle
        {
            readonly Action<IntPtr> free;

            internal Handle(IntPtr pointer, Action<IntPtr> free) : base(IntPtr.Zero, true)
            {
                this.free = free;
                SetHandle(pointer);
            }

            public override bool IsInvalid => handle == IntPtr.Zero;

            protected override bool ReleaseHandle()
            {
                free(handle);
                return true;
            }
        }

        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_open(ref Options options, out IntPtr device);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_shut_down(Handle device);
        [DllImport(Library, CallingConvention = C)] internal static extern void driftwood_close(IntPtr device);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_subscribe(Handle device, IntPtr name);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_unsubscribe(Handle device, IntPtr name);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_write_rows(Handle device, IntPtr writes, IntPtr count, out ulong saved);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_insert_row(Handle device, IntPtr table, IntPtr columns, IntPtr count, out Rows row);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_undelivered(Handle device, ulong after, out Rows rows);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_discard(Handle device, ulong write);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_rows(Handle device, IntPtr name, ref Query query, out Rows rows);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_query(Handle device, IntPtr sql, IntPtr parameters, IntPtr count, out Rows rows);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_wait_for(Handle device, IntPtr sql, IntPtr parameters, IntPtr count, uint timeoutMs, out Rows rows);
        [DllImport(Library, CallingConvention = C)] internal static extern void driftwood_rows_free(ref Rows rows);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_count(Handle device, IntPtr name, out ulong count);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_value(Handle device, IntPtr variable, IntPtr key, IntPtr keyLength, out Value value);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_status(Handle device, out Status status);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_set_token(Handle device, IntPtr token);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_today(Handle device, out Value date);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_set_utc_offset(Handle device, int minutes);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_set_edges(Handle device, IntPtr edges, IntPtr count);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_listen(Handle device, IntPtr name, out IntPtr listener);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_listener_poll(Handle listener, uint timeoutMs, out Change change);
        [DllImport(Library, CallingConvention = C)] internal static extern void driftwood_listener_free(IntPtr listener);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_sync(Handle device, out IntPtr watch);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_watch_syncs(Handle device, out IntPtr watch);
        [DllImport(Library, CallingConvention = C)] internal static extern int driftwood_sync_watch_poll(Handle watch, uint timeoutMs, out SyncReport report);
        [DllImport(Library, CallingConvention = C)] internal static extern void driftwood_sync_watch_free(IntPtr watch);
        [DllImport(Library, CallingConvention = C)] static extern IntPtr driftwood_error_message();
        [DllImport(Library, CallingConvention = C)] internal static extern IntPtr driftwood_version();
    }
}
