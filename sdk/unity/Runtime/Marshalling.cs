using System;
using System.Collections.Generic;
using System.Globalization;
using System.Runtime.InteropServices;
using System.Text;

namespace Driftwood
{
    /// <summary>Pins the arguments of one call until it is disposed, and copies what the library gives.</summary>
    internal sealed class Marshalling : IDisposable
    {
        const long TicksPerMicrosecond = 10;
        static readonly DateTime Epoch = new DateTime(1970, 1, 1);
        /// <summary>Throws an ArgumentException at half of a character, where Encoding.UTF8 would put another.</summary>
        static readonly Encoding Utf8 = new UTF8Encoding(false, true);

        readonly List<GCHandle> pins = new List<GCHandle>();

        internal IntPtr Pin(Array items)
        {
            pins.Add(GCHandle.Alloc(items, GCHandleType.Pinned));
            return pins[pins.Count - 1].AddrOfPinnedObject();
        }

        internal IntPtr Pin(string text) => text == null ? IntPtr.Zero : Pin(Utf8.GetBytes(text + "\0"));

        internal IntPtr PinTexts(string[] texts) => Pin(Array.ConvertAll(texts, text => Pin(text)));

        internal IntPtr PinValues(object[] values) => Pin(Array.ConvertAll(values, ToNative));

        internal IntPtr PinColumns((string, object)[] columns) =>
            Pin(Array.ConvertAll(columns, column => new Native.Column { Name = Pin(column.Item1), Value = ToNative(column.Item2) }));

        public void Dispose() => pins.ForEach(pin => pin.Free());

        /// <summary>A key is one value, or an array of them.</summary>
        internal static object[] Parts(object key) => key as object[] ?? new[] { key };

        internal static string Text(IntPtr start)
        {
            var length = 0;
            while (Marshal.ReadByte(start, length) != 0) length++;
            return Encoding.UTF8.GetString(Bytes(start, length));
        }

        /// <summary>Copies the rows, and frees them.</summary>
        internal static Row[] Take(ref Native.Rows rows)
        {
            var columns = new string[(int)rows.Width];
            for (var place = 0; place < columns.Length; place++)
                columns[place] = Text(Marshal.ReadIntPtr(rows.Columns, place * IntPtr.Size));
            var copies = new Row[(int)rows.Count];
            var size = Marshal.SizeOf<Native.Value>();
            var next = rows.Values;
            for (var row = 0; row < copies.Length; row++)
            {
                var values = new object[columns.Length];
                for (var place = 0; place < values.Length; place++, next += size)
                    values[place] = FromNative(Marshal.PtrToStructure<Native.Value>(next));
                copies[row] = new Row(columns, values);
            }
            Native.driftwood_rows_free(ref rows);
            return copies;
        }

        internal static object FromNative(Native.Value value)
        {
            switch (value.Type)
            {
                case Native.Type.Bool: return value.Integer != 0;
                case Native.Type.Integer: return value.Integer;
                case Native.Type.Real: return value.Real;
                case Native.Type.Text: return Encoding.UTF8.GetString(Bytes(value.Bytes, (int)value.Length));
                case Native.Type.Bytes: return Bytes(value.Bytes, (int)value.Length);
                case Native.Type.Date: return Epoch.AddTicks(value.Integer * TimeSpan.TicksPerDay);
                case Native.Type.Timestamp: return new DateTimeOffset(Epoch.AddTicks(value.Integer * TicksPerMicrosecond), TimeSpan.Zero);
                case Native.Type.Numeric: return Number(Encoding.UTF8.GetString(Bytes(value.Bytes, (int)value.Length)));
                case Native.Type.Uuid: return new Guid(SwapGuidOrder(Bytes(value.Bytes, (int)value.Length)));
                default: return null;
            }
        }

        Native.Value ToNative(object value)
        {
            if (value == null) return new Native.Value();
            if (value is bool) return new Native.Value { Type = Native.Type.Bool, Integer = (bool)value ? 1 : 0 };
            if (value is int || value is long) return new Native.Value { Type = Native.Type.Integer, Integer = Convert.ToInt64(value) };
            if (value is double) return new Native.Value { Type = Native.Type.Real, Real = (double)value };
            if (value is string) return PinBytes(Native.Type.Text, Utf8.GetBytes((string)value));
            if (value is byte[]) return PinBytes(Native.Type.Bytes, (byte[])value);
            if (value is DateTime) return new Native.Value { Type = Native.Type.Date, Integer = Days((DateTime)value) };
            if (value is DateTimeOffset) return new Native.Value { Type = Native.Type.Timestamp, Integer = Microseconds((DateTimeOffset)value) };
            if (value is decimal || value is LongNumeric)
                return PinBytes(Native.Type.Numeric, Utf8.GetBytes(Convert.ToString(value, CultureInfo.InvariantCulture)));
            if (value is Guid) return PinBytes(Native.Type.Uuid, SwapGuidOrder(((Guid)value).ToByteArray()));
            throw new ArgumentException($"A {value.GetType()} cannot be the value of a column.");
        }

        Native.Value PinBytes(Native.Type type, byte[] bytes) => new Native.Value { Type = type, Bytes = Pin(bytes), Length = (IntPtr)bytes.Length };

        static long Days(DateTime date)
        {
            if (date != date.Date) throw new ArgumentException("A DateTime stands for a DATE: pass its Date, or a DateTimeOffset for a TIMESTAMPTZ.");
            return (date - Epoch).Days;
        }

        static long Microseconds(DateTimeOffset time) => (long)Math.Round((decimal)(time.UtcTicks - Epoch.Ticks) / TicksPerMicrosecond);

        static object Number(string text)
        {
            // Parsing rounds away the digits that do not fit, and does not say so.
            decimal number;
            var isExact = decimal.TryParse(text, NumberStyles.Float, CultureInfo.InvariantCulture, out number)
                && number.ToString(CultureInfo.InvariantCulture) == text;
            return isExact ? (object)number : new LongNumeric(text);
        }

        /// <summary>A Guid keeps its first three groups with the lowest byte first.</summary>
        static byte[] SwapGuidOrder(byte[] bytes)
        {
            Array.Reverse(bytes, 0, 4);
            Array.Reverse(bytes, 4, 2);
            Array.Reverse(bytes, 6, 2);
            return bytes;
        }

        static byte[] Bytes(IntPtr start, int length)
        {
            var bytes = new byte[length];
            if (length > 0) Marshal.Copy(start, bytes, 0, length);
            return bytes;
        }
    }
}
