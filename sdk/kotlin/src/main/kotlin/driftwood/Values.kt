package driftwood

import java.math.BigDecimal
import java.nio.ByteBuffer
import java.time.Instant
import java.time.LocalDate
import java.time.temporal.ChronoUnit
import java.util.UUID

/**
 * One row. Its values are `Boolean`, `Long`, `Double`, `String`, `ByteArray`, `LocalDate`, `Instant`,
 * `BigDecimal`, `UUID` or null.
 */
class Row internal constructor(val columns: List<String>, internal val values: List<NativeValue>) {
    operator fun get(place: Int): Any? = values[place].toPlain()

    operator fun get(column: String): Any? {
        require(column in columns) { "there is no column $column, only $columns" }
        return get(columns.indexOf(column))
    }

    fun boolean(column: String) = get(column) as Boolean

    fun long(column: String) = get(column) as Long

    fun double(column: String) = get(column) as Double

    fun string(column: String) = get(column) as String

    fun bytes(column: String) = get(column) as ByteArray

    fun date(column: String) = get(column) as LocalDate

    fun instant(column: String) = get(column) as Instant

    fun decimal(column: String) = get(column) as BigDecimal

    fun uuid(column: String) = get(column) as UUID

    override fun equals(other: Any?) = other is Row && toArray().contentDeepEquals(other.toArray())

    override fun hashCode() = toArray().contentDeepHashCode()

    override fun toString() = toArray().contentDeepToString()

    private fun toArray() = Array(values.size) { get(it) }
}

/** What one write or download did. If it is a reset, forget all rows first. Then remove, then add. */
data class Change(val isReset: Boolean, val removed: List<Row>, val added: List<Row>)

/** One of several writes for [Device.write]. */
class Write private constructor(
    operation: NativeOperation,
    variable: String,
    key: Any,
    number: Long = 1,
    columns: Map<String, Any?> = emptyMap(),
) {
    internal val native = NativeWrite(operation, variable, toKey(key), number, toColumns(columns))

    companion object {
        fun add(variable: String, key: Any, amount: Long = 1) = Write(NativeOperation.ADD, variable, key, amount)

        fun insert(variable: String, key: Any) = Write(NativeOperation.INSERT, variable, key)

        fun remove(variable: String, key: Any) = Write(NativeOperation.REMOVE, variable, key)

        fun offer(variable: String, key: Any, number: Long) = Write(NativeOperation.OFFER, variable, key, number)

        fun insertRow(table: String, columns: Map<String, Any?>) =
            Write(NativeOperation.INSERT_ROW, table, emptyList<Any>(), columns = columns)

        fun updateRow(table: String, key: Any, columns: Map<String, Any?>) =
            Write(NativeOperation.UPDATE_ROW, table, key, columns = columns)

        fun deleteRow(table: String, key: Any) = Write(NativeOperation.DELETE_ROW, table, key)
    }
}

internal fun toKey(key: Any): List<NativeValue> = (key as? List<*> ?: listOf(key)).map(::toNative)

internal fun toColumns(columns: Map<String, Any?>) =
    columns.map { (name, value) -> NativeNamedValue(name, value?.let(::toNative) ?: NativeValue.Null) }

internal fun NativeRows.toRows() = values.map { Row(columns, it) }

internal fun NativeChange.toChange() = Change(isReset, removed.toRows(), added.toRows())

internal fun NativeValue.toPlain(): Any? =
    when (this) {
        is NativeValue.Null -> null
        is NativeValue.Bool -> v1
        is NativeValue.Integer -> v1
        is NativeValue.Real -> v1
        is NativeValue.Text -> v1
        is NativeValue.Bytes -> v1
        is NativeValue.Date -> LocalDate.ofEpochDay(v1)
        is NativeValue.Timestamp -> Instant.EPOCH.plus(v1, ChronoUnit.MICROS)
        is NativeValue.Numeric -> BigDecimal(v1)
        is NativeValue.Uuid -> ByteBuffer.wrap(v1).let { UUID(it.getLong(0), it.getLong(8)) }
    }

private fun toNative(value: Any?): NativeValue =
    when (value) {
        null -> NativeValue.Null
        is Boolean -> NativeValue.Bool(value)
        is Int -> NativeValue.Integer(value.toLong())
        is Long -> NativeValue.Integer(value)
        is Double -> NativeValue.Real(value)
        is String -> NativeValue.Text(value)
        is ByteArray -> NativeValue.Bytes(value)
        is BigDecimal -> NativeValue.Numeric(value.toString())
        is UUID -> NativeValue.Uuid(ByteBuffer.allocate(16).putLong(value.mostSignificantBits).putLong(value.leastSignificantBits).array())
        is LocalDate -> NativeValue.Date(value.toEpochDay())
        is Instant -> NativeValue.Timestamp(Math.multiplyExact(value.epochSecond, 1_000_000L) + Math.rint(value.nano / 1000.0).toLong())
        else -> throw IllegalArgumentException("$value cannot be the value of a column")
    }
