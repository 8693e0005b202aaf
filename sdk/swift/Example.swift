// Shows one ad. Untested: neither this nor the generated Driftwood.swift has met a Swift compiler.

import Foundation

func showOneAd(sql: String, caPem: String, edges: [String], token: String) async throws {
    let device = try Device(options: Options(
        folder: URL.applicationSupportDirectory.appending(path: "driftwood").path,
        witnessFolder: URL.cachesDirectory.appending(path: "driftwood-witness").path,
        sql: sql, edges: edges, caPem: caPem, token: token))
    defer { device.shutDown() }
    try device.subscribe(name: "ads")

    let changes = try device.listen(name: "ads")
    var ads: [[Value]] = []
    while ads.isEmpty { ads = try await changes.next().added.values }

    _ = try device.write(writes: [Write(operation: .add, variable: "impressions", key: [ads[0][0]])])
    let report = try await device.sync().next()
    print("Showed ad \(ads[0][0]), which is \(report.safe ? "safe" : "saved").")
}
