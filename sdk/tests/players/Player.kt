// Carries out the commands that player.rs lists, with a main thread as on Android.

import driftwood.*
import java.io.File
import java.time.*
import java.util.UUID
import kotlinx.coroutines.*

private val TAG = listOf(
    true, -(1L shl 62), 1.5, "é🎮", byteArrayOf(0, -1), LocalDate.of(1969, 12, 31), Instant.parse("2027-01-31T08:30:00.000001Z"),
    "-12.5".toBigDecimal(), "0.1234567890123456789012345678901234567891".toBigDecimal(), UUID.fromString("00112233-4455-6677-8899-aabbccddeeff"),
)

private fun show(rows: Collection<Row>) =
    rows.joinToString(" ") { "${it.long("id")}:${it.bytes("payload").toHexString()}" }

private fun show(outcome: Result<SyncReport>) =
    outcome.fold({ if (it.safe && it.current) "done" else "unfinished" }, { it.javaClass.simpleName })

private class Player(val options: Options, val scope: CoroutineScope) {
    lateinit var device: Device
    var collectors = listOf<Job>()
    val mirror = mutableSetOf<Row>()
    var told = "nothing"
    var outcome = "pending"

    suspend fun obey(words: List<String>): Any =
        when (words[0]) {
            "open" -> open()
            "close" -> device.close().also { collectors.joinAll() }
            "intrude" -> Device.open(options)
            "add" -> device.add(words[1], words[2].toInt())
            "token" -> device.setToken(words[1])
            "today" -> device.setUtcOffset(words[1].toInt()).let { device.today().toEpochDay() }
            "edge" -> device.setEdges(listOf(words[1]))
            "ask" -> ask()
            "outcome" -> outcome
            "told" -> told
            "status" -> device.status().run { "$saved $safe $writers" }
            "rows" -> rows()
            "heard" -> show(mirror.sortedBy { it.long("id") })
            "undelivered" -> device.undelivered().joinToString(" ") { row -> row.columns.joinToString(":") { "${row[it]}" } }
            "discard" -> device.discard(words[1].toLong())
            "real" -> device.insertRow("gauge", mapOf("id" to 1, "level" to words[1].toDouble())).let { }
            "kinds" -> kinds()
            else -> error(words)
        }

    suspend fun open() {
        device = Device.open(options)
        device.subscribe("ads")
        collectors = listOf(
            scope.launch { device.changes("ads").collect(::hear) },
            scope.launch { device.syncs.collect { told = show(it) } },
        )
    }

    fun hear(change: Change) {
        if (change.isReset) mirror.clear()
        mirror -= change.removed.toSet()
        mirror += change.added
    }

    fun ask() {
        outcome = "pending"
        scope.launch { outcome = show(runCatching { device.sync() }) }
    }

    suspend fun rows(): String {
        val rows = mutableListOf<Row>()
        while (rows.size.toULong() < device.count("ads")) rows += device.rows("ads", after = rows.lastOrNull(), limit = 50)
        return show(rows)
    }

    suspend fun kinds() {
        device.subscribe("tags")
        device.write(listOf(Write.insert("tags", TAG), Write.insert("online", 1), Write.insert("online", 2)))
        device.remove("online", 1)
        device.offer("best", 1, 42)
        val tag = device.rows("tags", true).single()
        check(Array(TAG.size) { tag[it] }.contentDeepEquals(TAG.toTypedArray()) && device.rows("tags", false).isEmpty())
        check(device.value("best", 1) == 42L && device.value("best", 2) == null)
        check(device.query("SELECT d FROM tags WHERE j = $1 AND $2 IS NULL", TAG[9], null).single()[0] == TAG[3])
        device.subscribe("best")
        check(device.waitFor("SELECT score FROM best WHERE score >= $1", 42).single()[0] == 42L)
        device.unsubscribe("tags")
        check(device.insertRow("notes", mapOf("id" to 1, "note" to "leak")).string("note") == "leak")
        device.write(listOf(Write.insertRow("notes", mapOf("id" to 2)), Write.offer("best", 1, 41)))
        device.updateRow("notes", 1, mapOf("note" to null, "stars" to 5))
        device.deleteRow("notes", 2)
        check(device.rows("notes").single().long("stars") == 5L)
    }
}

fun main(arguments: Array<String>) = runBlocking {
    val (sql, ca) = listOf("app.sql", "ca.pem").map { File(it).readText() }
    val player = Player(Options("device", "no-backup", sql, listOf(arguments[0]), ca, arguments[1], 0u, 600_000u), this)
    while (true) {
        val line = withContext(Dispatchers.IO) { readlnOrNull() } ?: break
        val answer = try {
            player.obey(line.split(" "))
        } catch (failure: DriftwoodException) {
            show(Result.failure(failure))
        }
        println(if (answer == Unit) "ok" else answer)
    }
    coroutineContext.cancelChildren()
}
