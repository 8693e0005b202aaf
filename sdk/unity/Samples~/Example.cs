// Shows one ad, in a game's loop without Unity. Run it beside app.sql and ca.pem, with an edge's URL
// and a token. docs/building/sdk.md has the same as a MonoBehaviour.

using System;
using System.IO;
using System.Threading;
using System.Threading.Tasks;
using Driftwood;

static class Example
{
    static void Main(string[] arguments)
    {
        var options = new Options
        {
            Folder = "example",
            WitnessFolder = "no-backup",
            Sql = File.ReadAllText("app.sql"),
            Edges = new[] { arguments[0] },
            CaPem = File.ReadAllText("ca.pem"),
            Token = arguments[1],
        };
        using (var device = new Device(options))
        {
            long ad = 0;
            Task<SyncReport> sync = null;
            device.Subscribe("ads");
            device.Listen("ads", change =>
            {
                if (sync != null || change.Added.Count == 0) return;
                ad = change.Added[0].Get<long>("id");
                device.Add("impressions", ad); // Saved, with or without a network.
                sync = device.SyncAsync();
            });
            while (sync == null || !sync.IsCompleted)
            {
                device.Pump(); // In Unity: in Update.
                Thread.Sleep(16);
            }
            Console.WriteLine($"Showed ad {ad}, which is {(sync.Result.Safe ? "safe" : "saved")}.");
        }
    }
}
