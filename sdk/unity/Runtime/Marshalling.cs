using System;
using System.Collections.Generic;
using System.Runtime.InteropServices;
using System.Text;

namespace Driftwood
{
    /// <summary>Pins the arguments of one call until it is disposed, and copies what the library gives.</summary>
    internal sealed class Marshalling : IDisposable
    {
        readonly List<GCHandle> pins = new List<GCHandle>();

        internal IntPtr Pin(Array items)
        {
            pins.Add(GCHandle.Alloc(items, GCHandleType.Pinned));
            return pins[pins.Count - 1].AddrOfPinnedObject();
        }

        internal IntPtr Pin(string text) => text == null ? IntPtr.Zero : Pin(Encoding.UTF8.GetBytes(text + "\0"));

        internal IntPtr PinTexts(string[] texts) => Pin(Array.ConvertAll(texts, text => Pin(text)));

        internal IntPtr PinValues(object[] values) => Pin(Array.ConvertAll(values, ToNative));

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
                default: return null;
            }
        }

        Native.Value ToNative(object value)
        {
            if (value == null) return new Native.Value();
            if (value is bool) return new Native.Value { Type = Native.Type.Bool, Integer = (bool)value ? 1 : 0 };
            if (value is int || value is long) return new Native.Value { Type = Native.Type.Integer, Integer = Convert.ToInt64(value) };
            if (value is double) return new Native.Value { Type = Native.Type.Real, Real = (double)value };
            var bytes = value is string ? Encoding.UTF8.GetBytes((string)value) : value as byte[];
            if (bytes == null) throw new ArgumentException($"A {value.GetType()} cannot be part of a key.");
            var type = value is string ? Native.Type.Text : Native.Type.Bytes;
            return new Native.Value { Type = type, Bytes = Pin(bytes), Length = (IntPtr)bytes.Length };
        }

        static byte[] Bytes(IntPtr start, int length)
        {
            var bytes = new byte[length];
            if (length > 0) Marshal.Copy(start, bytes, 0, length);
            return bytes;
        }
    }
}
