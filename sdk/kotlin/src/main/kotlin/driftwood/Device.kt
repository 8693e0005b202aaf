package driftwood

import java.time.LocalDate
import kotlinx.coroutines.Dispatchers
import kotlinx.coroutines.NonCancellable
import kotlinx.coroutines.flow.Flow
import kotlinx.coroutines.flow.buffer
import kotlinx.coroutines.flow.catch
import kotlinx.coroutines.flow.flow
import kotlinx.coroutines.flow.flowOn
import kotlinx.coroutines.withContext

/**
 * A replica in a folder, which works offline. See docs/building/sdk.md.
 *
 * Whatever may wait for the disk suspends, so it is safe to call from the main thread. Failures are
 * [DriftwoodException]s. A key is a `Long`, `Int`, `Boolean`, `Double`, `String` or `ByteArray`, or
 * a `List` of them.
 */
class Device private constructor(private val native: NativeDevice) : AutoCloseable {
    companion object {
        /** Opens the device in its folder, or makes a new one there. */
        suspend fun open(options: Options): Device {
            var opened: NativeDevice? = null
            try {
                return Device(withContext(Dispatchers.IO) { NativeDevice(options).also { opened = it } })
            } catch (failure: Throwable) {
                // A caller that was cancelled must not leave the folder locked.
                opened?.close()
                throw failure
            }
        }
    }

    /** Stops syncing, unlocks the folder, and ends every flow. There is nothing to flush. */
    override fun close() = native.shutDown()

    /** Holds a variable or view from now on, across launches too. Syncs fill it. */
    suspend fun subscribe(name: String) = onDisk { subscribe(name) }

    /** Forgets what was downloaded of it. The device's writes stay. */
    suspend fun unsubscribe(name: String) = onDisk { unsubscribe(name) }

    /**
     * Saves all in one commit, or none, even if the caller is cancelled meanwhile.
     * Returns how many writes the device has ever saved.
     */
    suspend fun write(writes: List<Write>): ULong =
        withContext(NonCancellable) { onDisk { write(writes.map { it.native }) } }

    /** Adds to a counter. Like every write, it is on disk when it returns. */
    suspend fun add(variable: String, key: Any, amount: Long = 1) = write(listOf(Write.add(variable, key, amount)))

    /** Puts the key in a set, or raises its flag. */
    suspend fun insert(variable: String, key: Any) = write(listOf(Write.insert(variable, key)))

    /** Takes the key out of a set, if this device knows it to be there. */
    suspend fun remove(variable: String, key: Any) = write(listOf(Write.remove(variable, key)))

    /** Offers a number to a maximum or a minimum. */
    suspend fun offer(variable: String, key: Any, number: Long) = write(listOf(Write.offer(variable, key, number)))

    /** Puts a row in a table. Returns it, with the defaults of the columns that were left out. */
    suspend fun insertRow(table: String, columns: Map<String, Any?>): Row =
        withContext(NonCancellable) { onDisk { insertRow(table, toColumns(columns)).toRows().single() } }

    /** Changes some columns of a row that this device holds. */
    suspend fun updateRow(table: String, key: Any, columns: Map<String, Any?>) =
        write(listOf(Write.updateRow(table, key, columns)))

    /** Removes a row, if this device holds it. */
    suspend fun deleteRow(table: String, key: Any) = write(listOf(Write.deleteRow(table, key)))

    /** The first writes after the number [after] that are not safe, one row for each operation. */
    suspend fun undelivered(after: Long = 0): List<Row> = onDisk { undelivered(after.toULong()).toRows() }

    /** Lets go of a refused or waiting write, which is never sent again, or of all that are in doubt. */
    suspend fun discard(write: Long) = onDisk { discard(write.toULong()) }

    /** The rows that start with [key] and follow the row [after], in order. */
    suspend fun rows(name: String, key: Any = emptyList<Any>(), after: Row? = null, limit: Int? = null): List<Row> =
        onDisk { rows(name, toKey(key), after?.values, limit?.toUInt()).toRows() }

    /** Answers one `SELECT` from what the device holds. `$1` stands for the first of [parameters]. */
    suspend fun query(sql: String, vararg parameters: Any?): List<Row> =
        onDisk { query(sql, toKey(parameters.asList())).toRows() }

    /** A threshold read: the rows of a query once it has any. It fails unless the query then has some for good. */
    suspend fun waitFor(sql: String, vararg parameters: Any?): List<Row> {
        while (true) {
            // In short waits, between which it can be cancelled.
            val rows = onDisk { waitFor(sql, toKey(parameters.asList()), 500u).toRows() }
            if (rows.isNotEmpty()) return rows
        }
    }

    /** How many rows there are. */
    suspend fun count(name: String): ULong = onDisk { count(name) }

    /** What this device knows of one key of a variable that it may write. */
    suspend fun value(variable: String, key: Any): Any? = onDisk { value(variable, toKey(key)).toPlain() }

    /** The changes of a variable or view. The first is a reset. */
    fun changes(name: String): Flow<Change> =
        flow { native.listen(name).use { while (true) emit(it.next().toChange()) } }
            .endWhenClosed()
            .flowOn(Dispatchers.IO)
            .buffer(0)

    /** Waits for a sync that covers every earlier write. Cancelling ends the wait, not the sync. */
    suspend fun sync(): SyncReport = native.sync().use { withContext(Dispatchers.IO) { it.next() } }

    /** Asks for a sync and does not wait, as when the network comes back. */
    fun requestSync() = native.sync().close()

    /** How each sync ends, from when collecting starts. A slow collector is given only the latest. */
    val syncs: Flow<Result<SyncReport>> =
        flow { native.watchSyncs().use { while (true) emit(it.nextOutcome()) } }.endWhenClosed()

    /** How far the writes have come. */
    suspend fun status(): Status = onDisk { status() }

    /** Replaces the token, until the device is closed. It must name the same subject. */
    suspend fun setToken(token: String) = onDisk { setToken(token) }

    /** What `CURRENT_DATE` gives on this device. Use it in the keys of daily tallies. */
    suspend fun today(): LocalDate = onDisk { today().toPlain() as LocalDate }

    /** Has its days begin at the midnight of a zone so many minutes east of UTC, across launches too. */
    suspend fun setUtcOffset(minutes: Int) = onDisk { setUtcOffset(minutes) }

    /** Replaces the edges' URLs, until the device is closed. */
    fun setEdges(edges: List<String>) = native.setEdges(edges)

    private suspend fun <T> onDisk(call: NativeDevice.() -> T): T = withContext(Dispatchers.IO) { native.call() }
}

private suspend fun NativeSyncWatch.nextOutcome(): Result<SyncReport> =
    try {
        Result.success(withContext(Dispatchers.IO) { next() })
    } catch (failure: DriftwoodException) {
        if (failure is DriftwoodException.Closed) throw failure
        Result.failure(failure)
    }

private fun <T> Flow<T>.endWhenClosed() = catch { if (it !is DriftwoodException.Closed) throw it }
