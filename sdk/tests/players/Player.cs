// Carries out the commands that player.rs lists. Each is a frame, and every event must come in one.

using System;
using System.Collections.Generic;
using System.IO;
using System.Linq;
using System.Threading;
using System.Threading.Tasks;
using Driftwood;

static class Player
{
    static readonly object[] Tag =
    {
        true, -(1L << 62), 1.5, "é🎮", new byte[] { 0, 255 }, new DateTime(1969, 12, 31), DateTimeOffset.Parse("2027-01-31T09:30:00.000001+01:00"),
        -12.50m, new LongNumeric("0.1234567890123456789012345678901234567891"), new Guid("00112233-4455-6677-8899-aabbccddeeff"),
    };
    static readonly HashSet<Row> mirror = new HashSet<Row>();
    static Options options;
    static Device device;
    static Thread gameThread;
    static Task<SyncReport> asked;
    static string told = "nothing";

    static void Main(string[] arguments)
    {
        gameThread = Thread.CurrentThread;
        options = new Options
        {
            Folder = "device", WitnessFolder = "no-backup", Sql = File.ReadAllText("app.sql"), Edges = new[] { arguments[0] },
            CaPem = File.ReadAllText("ca.pem"), Token = arguments[1], SyncInterval = TimeSpan.Zero, Patience = TimeSpan.FromMinutes(10),
        };
        for (string line; (line = Console.ReadLine()) != null;)
        {
            device?.Pump();
            try { Console.WriteLine(Obey(line.Split(' '))); }
            catch (DriftwoodException error) { Console.WriteLine(error.Kind); }
        }
    }

    static object Obey(string[] words)
    {
        switch (words[0])
        {
            case "open": Open(); break;
            case "close": device.Dispose(); Require(asked?.IsCompleted != false); break;
            case "intrude": new Device(options); break;
            case "add": return device.Add(words[1], int.Parse(words[2]));
            case "token": device.SetToken(words[1]); break;
            case "today": device.SetUtcOffset(int.Parse(words[1])); return (device.Today() - new DateTime(1970, 1, 1)).Days;
            case "edge": device.SetEdges(words[1]); break;
            case "ask": asked = device.SyncAsync(); break;
            case "outcome": return asked.IsCompleted ? Show(asked.GetAwaiter().GetResult()) : "pending";
            case "told": return told;
            case "status": var status = device.GetStatus(); return $"{status.Saved} {status.Safe} {status.Writers}";
            case "rows": return Show(Rows());
            case "heard": return Show(mirror.OrderBy(row => row.Get<long>("id")));
            case "undelivered": return string.Join(" ", device.Undelivered().Select(row => string.Join(":", row.Columns.Select(row.Get<object>))));
            case "discard": device.Discard(long.Parse(words[1])); break;
            case "real": device.InsertRow("gauge", ("id", 1), ("level", double.Parse(words[1], System.Globalization.CultureInfo.InvariantCulture))); break;
            case "kinds": Kinds(); break;
            default: throw new ArgumentException(words[0]);
        }
        return "ok";
    }

    static void Open()
    {
        device = new Device(options);
        device.Subscribe("ads");
        device.Synced += report => Tell(Show(report));
        device.SyncFailed += error => Tell(error.Kind.ToString());
        device.Listen("ads", change =>
        {
            Require(Thread.CurrentThread == gameThread);
            if (change.IsReset) mirror.Clear();
            mirror.ExceptWith(change.Removed);
            mirror.UnionWith(change.Added);
        });
    }

    static void Tell(string outcome)
    {
        Require(Thread.CurrentThread == gameThread);
        told = outcome;
    }

    static List<Row> Rows()
    {
        var rows = new List<Row>();
        while ((ulong)rows.Count < device.Count("ads")) rows.AddRange(device.Rows("ads", after: rows.LastOrDefault(), limit: 50));
        return rows;
    }

    static void Kinds()
    {
        device.Subscribe("tags");
        device.Write(Write.Insert("tags", Tag), Write.Insert("online", 1), Write.Insert("online", 2));
        device.Remove("online", 1);
        device.Offer("best", 1, 42);
        var tag = device.Rows("tags", true).Single();
        Require(Enumerable.Range(0, Tag.Length).All(place => place == 4 || Tag[place].Equals(tag[place])) && ((byte[])tag[4]).SequenceEqual((byte[])Tag[4]));
        Require(device.Rows("tags", false).Length == 0 && 42L.Equals(device.Value("best", 1)) && device.Value("best", 2) == null);
        Require(Tag[3].Equals(device.Query("SELECT d FROM tags WHERE j = $1 AND $2 IS NULL", Tag[9], null).Single()[0]));
        device.Subscribe("best");
        Require(42L.Equals(device.WaitFor(TimeSpan.FromMinutes(1), "SELECT score FROM best WHERE score >= $1", 42).Single()[0]));
        device.Unsubscribe("tags");
        Require(device.InsertRow("notes", ("id", 1), ("note", "leak")).Get<string>("note") == "leak");
        device.Write(Write.InsertRow("notes", ("id", 2)), Write.Offer("best", 1, 41));
        device.UpdateRow("notes", 1, ("note", null), ("stars", 5));
        device.DeleteRow("notes", 2);
        Require(device.Rows("notes").Single().Get<long>("stars") == 5);
    }

    static string Show(SyncReport report) => report.Safe && report.Current ? "done" : "unfinished";

    static string Show(IEnumerable<Row> rows) =>
        string.Join(" ", rows.Select(row => $"{row[0]}:{string.Concat(row.Get<byte[]>("payload").Select(part => part.ToString("x2")))}"));

    static void Require(bool holds)
    {
        if (!holds) throw new InvalidOperationException("The SDK broke a promise.");
    }
}
