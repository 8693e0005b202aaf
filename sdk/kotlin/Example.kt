// Shows one ad. Run it beside app.sql and ca.pem, with an edge's URL and a token.

import driftwood.Device
import driftwood.Options
import java.io.File
import kotlinx.coroutines.flow.first

suspend fun main(arguments: Array<String>) {
    val (edge, token) = arguments
    val options = Options(
        folder = "example",
        witnessFolder = "no-backup", // On Android: context.noBackupFilesDir.path
        sql = File("app.sql").readText(),
        edges = listOf(edge),
        caPem = File("ca.pem").readText(),
        token = token,
    )
    Device.open(options).use { device ->
        device.subscribe("ads")
        // At once if an earlier run has synced.
        val ad = device.changes("ads").first { it.added.isNotEmpty() }.added.first().long("id")
        device.add("impressions", ad) // Saved, with or without a network.
        println("Showed ad $ad, which is ${if (device.sync().safe) "safe" else "saved"}.")
    }
}
