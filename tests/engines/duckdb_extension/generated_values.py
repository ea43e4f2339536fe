"""Random column types, and SQL expressions that compute their values from a row's id."""

import dataclasses
import random

ID = "@id"  # The placeholder for the row's id in an expression.


def list_integer_edges(bit_count, is_signed):
    low = -(2 ** (bit_count - 1)) if is_signed else 0
    high = low + 2**bit_count - 1
    return [str(value) for value in (low, low + 1, 0, 1, 7, high // 2 + 1, high - 1, high)]


FLOAT_EDGES = ["nan", "-nan", "inf", "-inf", "0.0", "-0.0", "1.1", "-2.5", "1e-45", "3.4e38"]
TIMESTAMP_EDGES = ["1970-01-01", "1969-12-31 23:59:59", "2024-02-29 12:34:56", "2262-01-01"]
WIDE_TIMESTAMP_EDGES = [*TIMESTAMP_EDGES, "0001-01-01 (BC) 00:00:00", "294247-01-10 04:00:54"]
INFINITIES = ["infinity", "-infinity"]
SECONDS = f"TIMESTAMP '2001-01-01' + to_seconds({ID})"
UNIQUE_TEXT = f"md5({ID}::VARCHAR)"
# For each type: the texts of its edge values, and an expression with many distinct values.
SCALAR_TYPES = {
    **{
        prefix + name: (
            list_integer_edges(bit_count, not prefix),
            f"{ID} % {2 ** min(bit_count - 1, 31)}",
        )
        for name, bit_count in {
            "TINYINT": 8,
            "SMALLINT": 16,
            "INTEGER": 32,
            "BIGINT": 64,
            "HUGEINT": 128,
        }.items()
        for prefix in ("", "U")
    },
    **{
        f"DECIMAL({width}, 2)": (
            ["0", "-0.01", "1.28", "-2.56", *(sign + "9" * (width - 2) + ".99" for sign in "+-")],
            f"{ID} % 99",
        )
        for width in (4, 9, 18, 38)
    },
    "BOOLEAN": (["true", "false"], f"{ID} % 3 = 0"),
    "BIGNUM": (["0", "-1", "255", "-256", "9" * 60, "-" + "9" * 60], ID),
    "FLOAT": (FLOAT_EDGES, f"{ID} / 4"),
    "DOUBLE": ([*FLOAT_EDGES, "5e-324", "-1.7976931348623157e308"], f"{ID} / 10"),
    "VARCHAR": (
        ["", " ", "a", "NULL", "abcdefgé", "abcdefgh1", "abcdefgh2", "🦆" * 90, "it''s", r"\x41"],
        UNIQUE_TEXT,
    ),
    "BLOB": (["", r"\x00", r"\xFF\xFF", r"\x80abcdefghi", r"\x5Cx41", "a"], UNIQUE_TEXT),
    "BIT": (["0", "1", "00000000", "101010101", "1" * 70], f"({ID}::INTEGER)"),
    "JSON": (["null", "[1,  2]", '{"a": "é"}', '""', "1e400"], f"{ID}::VARCHAR"),
    "UUID": (["0" * 32, "f" * 32, "8" + "0" * 31, "7" + "f" * 31], UNIQUE_TEXT),
    "ENUM('b', 'a', '', 'NULL', 'it''s')": (["b", "a", "", "NULL", "it''s"], "'a'"),
    "DATE": (
        [*INFINITIES, "1970-01-01", "5877642-06-25 (BC)", "5881580-07-10", "1582-10-10"],
        f"DATE '2001-01-01' + {ID}::INTEGER",
    ),
    "TIME": (["00:00:00", "24:00:00", "23:59:59.999999", "12:00:00.001"], SECONDS),
    "TIMETZ": (
        [
            "00:00:00+15:59:59",
            "24:00:00-15:59:59",
            "12:00:00+01",
            "11:00:00+00",
            "01:02:03.4-00:30",
        ],
        f"({SECONDS})::TIME::VARCHAR || '+02'",
    ),
    "TIMESTAMP": ([*WIDE_TIMESTAMP_EDGES, *INFINITIES, "1969-12-31 23:59:59.999999"], SECONDS),
    "TIMESTAMPTZ": ([*TIMESTAMP_EDGES, *INFINITIES, "0100-01-01 01:02:03.000004+05"], SECONDS),
    "TIMESTAMP_S": (WIDE_TIMESTAMP_EDGES, SECONDS),
    "TIMESTAMP_MS": ([*WIDE_TIMESTAMP_EDGES, *INFINITIES, "1969-12-31 23:59:59.999"], SECONDS),
    "TIMESTAMP_NS": ([*TIMESTAMP_EDGES, *INFINITIES, "1969-12-31 23:59:59.999999999"], SECONDS),
    "INTERVAL": (
        ["0 days", "1 month", "30 days", "-1 microsecond", "1 year -3 days 999999999 hours"],
        f"to_microseconds({ID})",
    ),
}
# Several of these have a meaning in the schema of a Parquet file.
FIELD_NAMES = ["a", "B", "key", "value", "list", "element", "array", "metadata", "x.y", "é f"]
NULL_CONDITIONS = ["false", "false", "{hash} % 2 = 0", "{hash} % 50 = 0", ID + " // 2048 % 2 = 0"]


@dataclasses.dataclass
class ColumnType:
    """`kind` is a key of SCALAR_TYPES, or LIST, ARRAY, MAP or STRUCT."""

    kind: str
    children: dict[str, "ColumnType"] = dataclasses.field(default_factory=dict)

    def format_sql(self, array_suffix="[2]"):
        children = {name: child.format_sql(array_suffix) for name, child in self.children.items()}
        if self.kind == "STRUCT":
            return "STRUCT(" + ", ".join(f'"{name}" {sql}' for name, sql in children.items()) + ")"
        if self.kind == "MAP":
            return f"MAP({children['key']}, {children['value']})"
        if children:
            return children["element"] + ("[]" if self.kind == "LIST" else array_suffix)
        return self.kind


def generate_type(source: random.Random, depth=0):
    if depth == 3 or source.random() < 0.6:
        # Half of the columns have the types that have most encodings.
        common_types = ["VARCHAR", "DOUBLE", "INTEGER"]
        return ColumnType(source.choice(source.choice([list(SCALAR_TYPES)] * 2 + [common_types])))
    kind = source.choice(["STRUCT", "STRUCT", "LIST", "ARRAY", "MAP"])
    if kind == "MAP":
        key_type = ColumnType(source.choice(["VARCHAR", "INTEGER", "HUGEINT"]))
        return ColumnType(kind, {"key": key_type, "value": generate_type(source, depth + 1)})
    names = source.sample(FIELD_NAMES, source.randint(1, 3)) if kind == "STRUCT" else ["element"]
    return ColumnType(kind, {name: generate_type(source, depth + 1) for name in names})


def generate_literal(source: random.Random, column_type: ColumnType):
    """DuckDB's own tables reject most other expressions as the default of a new column."""
    kind = column_type.kind
    children = {
        name: generate_literal(source, child) for name, child in column_type.children.items()
    }
    if kind == "MAP" or source.random() < 0.2:
        value = "NULL"
    elif kind == "STRUCT":
        value = "{" + ", ".join(f'"{name}": {child}' for name, child in children.items()) + "}"
    elif children:
        value = f"[{children['element']}, NULL]"
    else:
        value = f"'{source.choice(SCALAR_TYPES[kind][0])}'"
    return f"({value})::{column_type.format_sql()}"


def generate_expression(source: random.Random, column_type: ColumnType):
    return f"({generate_without_arrays(source, column_type)})::{column_type.format_sql()}"


def generate_without_arrays(source, column_type):
    """The expression has lists in place of arrays, which CASE does not support."""
    kind, children = column_type.kind, column_type.children

    def generate_hash():
        return f"(hash({ID}::BIGINT * 1000 + {source.randrange(1000)}) >> 8)::BIGINT"

    def generate_list(child, length):
        return "[" + ", ".join(generate_without_arrays(source, child) for _ in range(length)) + "]"

    if kind == "STRUCT":
        fields = (
            f'"{name}": {generate_without_arrays(source, child)}'
            for name, child in children.items()
        )
        value = "{" + ", ".join(fields) + "}"
    elif kind == "ARRAY":
        value = generate_list(children["element"], 2)
    elif kind == "LIST":
        value = f"{generate_list(children['element'], 2)}[1:{generate_hash()} % 3]"
    elif kind == "MAP":
        length = f"{generate_hash()} % 3"
        value = f"map([9, 10][1:{length}], {generate_list(children['value'], 2)}[1:{length}])"
    elif source.random() < 0.3:
        value = SCALAR_TYPES[kind][1]
    else:
        edges = SCALAR_TYPES[kind][0]
        literals = [
            f"'{text}'::{kind}" for text in source.sample(edges, source.randint(1, len(edges)))
        ]
        value = f"[{', '.join(literals)}][1 + {generate_hash()} % {len(literals)}]"
    null_condition = source.choice(NULL_CONDITIONS).format(hash=generate_hash())
    value = f"({value})::{column_type.format_sql('[]')}"
    return f"CASE WHEN {null_condition} THEN NULL ELSE {value} END"
