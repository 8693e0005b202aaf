using System;
using System.Collections;
using System.Collections.Generic;

namespace Driftwood
{
    /// <summary>What a device is told when it opens.</summary>
    public sealed class Options
    {
        /// <summary>Where the device keeps its data. Backups may reach it.</summary>
        public string Folder;
        /// <summary>Where it keeps its witness. No backup may reach this: see docs/building/sdk.md.</summary>
        public string WitnessFolder;
        /// <summary>The text of the application's SQL file.</summary>
        public string Sql;
        /// <summary>The edges' URLs, the nearest first.</summary>
        public string[] Edges = { };
        /// <summary>The certificate of the cluster's CA, in PEM. No other is trusted.</summary>
        public string CaPem;
        /// <summary>An expired one is good for everything but syncing.</summary>
        public string Token;
        /// <summary>How often to sync unasked, and less often while offline. Zero is never.</summary>
        public TimeSpan SyncInterval = TimeSpan.FromSeconds(30);
        /// <summary>For how long one sync tries edge after edge.</summary>
        public TimeSpan Patience = TimeSpan.FromSeconds(30);
        /// <summary>Writes and downloads fail rather than grow the database beyond this. Zero is no limit.</summary>
        public ulong DiskBytesMax;
        /// <summary>An HTTP proxy for every connection: http://HOST:PORT or http://USER:PASSWORD@HOST:PORT. Null is none.</summary>
        public string Proxy;
        /// <summary>The role, if the token is an outside issuer's and names none, and the SQL file has several for devices.</summary>
        public string Role;
    }

    /// <summary>A NUMERIC with more digits than a decimal holds, which is never rounded to fit one.</summary>
    public struct LongNumeric
    {
        readonly string text;

        public LongNumeric(string text) { this.text = text; }

        public override string ToString() => text ?? "0";
    }

    /// <summary>One row. Its values are bool, long, double, string, byte[], DateTime for a DATE, DateTimeOffset, decimal or LongNumeric, Guid or null.</summary>
    public sealed class Row : IEquatable<Row>
    {
        readonly string[] columns;
        internal readonly object[] Values;

        internal Row(string[] columns, object[] values)
        {
            this.columns = columns;
            Values = values;
        }

        public IReadOnlyList<string> Columns => columns;

        public object this[int place] => Values[place];

        public T Get<T>(string column)
        {
            var place = Array.IndexOf(columns, column);
            if (place < 0) throw new ArgumentException($"There is no column {column}, only {string.Join(", ", columns)}.");
            return (T)Values[place];
        }

        public bool Equals(Row other) => StructuralComparisons.StructuralEqualityComparer.Equals(Values, other?.Values);

        public override bool Equals(object other) => Equals(other as Row);

        public override int GetHashCode() => StructuralComparisons.StructuralEqualityComparer.GetHashCode(Values);
    }

    /// <summary>What one write or download did. If it is a reset, forget all rows first. Then remove, then add.</summary>
    public sealed class Change
    {
        public bool IsReset { get; internal set; }
        public IReadOnlyList<Row> Removed { get; internal set; }
        public IReadOnlyList<Row> Added { get; internal set; }
    }

    /// <summary>One of several writes for <see cref="Device.Write"/>.</summary>
    public sealed class Write
    {
        internal readonly Native.Operation Operation;
        internal readonly string Variable;
        internal readonly object[] Key;
        internal readonly long Number;
        internal readonly (string, object)[] Columns;

        Write(Native.Operation operation, string variable, object key, long number = 1, params (string, object)[] columns)
        {
            Operation = operation;
            Variable = variable;
            Key = Marshalling.Parts(key);
            Number = number;
            Columns = columns;
        }

        public static Write Add(string variable, object key, long amount = 1) => new Write(Native.Operation.Add, variable, key, amount);

        public static Write Insert(string variable, object key) => new Write(Native.Operation.Insert, variable, key);

        public static Write Remove(string variable, object key) => new Write(Native.Operation.Remove, variable, key);

        public static Write Offer(string variable, object key, long number) => new Write(Native.Operation.Offer, variable, key, number);

        public static Write InsertRow(string table, params (string, object)[] columns) => new Write(Native.Operation.InsertRow, table, new object[0], 0, columns);

        public static Write UpdateRow(string table, object key, params (string, object)[] columns) => new Write(Native.Operation.UpdateRow, table, key, 0, columns);

        public static Write DeleteRow(string table, object key) => new Write(Native.Operation.DeleteRow, table, key);
    }

    /// <summary>How a sync ended, if any edge served it.</summary>
    public sealed class SyncReport
    {
        /// <summary>Every earlier write is on two edges' disks. If not, the edge is cut off, or some are in doubt, waiting or refused.</summary>
        public bool Safe { get; internal set; }
        /// <summary>Every subscription is as current as the edge's. If not, the edge is catching up, or see Denied and Suspended.</summary>
        public bool Current { get; internal set; }
        /// <summary>Syncing again will not make it current: the role is unknown, or may not read a subscription.</summary>
        public bool Denied { get; internal set; }
        /// <summary>A view has outgrown its room at the edges. It keeps its last rows until an operator sees to that.</summary>
        public bool Suspended { get; internal set; }
        public ulong BytesUp { get; internal set; }
        public ulong BytesDown { get; internal set; }
        /// <summary>How many of all the device's writes may not be counted, because their ledger lost all its disks.</summary>
        public ulong InDoubt { get; internal set; }
        /// <summary>How many writes an edge has declined for now. Later ones go on without them.</summary>
        public ulong Waiting { get; internal set; }
        /// <summary>How many writes are refused for good, and not yet discarded.</summary>
        public ulong Refused { get; internal set; }
    }

    /// <summary>How far a device's writes have come. driftwood.h explains each field.</summary>
    public struct Status
    {
        public ulong Saved, Safe, LastSyncMs, Writers, Forks, InDoubt, Waiting, Refused, Expired, Blind, Overruled;
    }

    /// <summary>What to do about a failure. docs/building/sdk.md explains each.</summary>
    public enum ErrorKind
    {
        Invalid = 2, Forbidden, OverLimit, DiskFull, Locked, Storage, Unauthorized, Refused, Unavailable, Closed, Internal, NewerFolder,
    }

    /// <summary>A call or a sync failed. No failure costs a write that was saved.</summary>
    public sealed class DriftwoodException : Exception
    {
        public ErrorKind Kind { get; }

        internal DriftwoodException(ErrorKind kind, string message) : base(message)
        {
            Kind = kind;
        }
    }
}
