"""Random statements on two tables, whose results do not depend on the order of the rows."""

import dataclasses
import random
import re

from generated_values import ID, ColumnType, generate_expression, generate_literal, generate_type

COLUMN_NAMES = ["a", "b", "c", "d", "E", "f g", "file_index", "file_row_number", "filename", "h.i"]
EQUALITIES = ["=", "<>", "IS DISTINCT FROM", "IS NOT DISTINCT FROM"]
COMPARISONS = [*EQUALITIES, "<", "<=", ">", ">="]
ROW_COUNTS = [1, 1, 1, 1, 2, 3, 40, 2047, 2049, 5000]
ROW_GROUP_ROW_COUNT = 122_880
SETTINGS = {
    "threads": [1, 2, 4, 4],
    "binary_as_string": ["true", "false"],
    "variant_legacy_encoding": ["true", "false"],
    "parquet_metadata_cache": ["true", "false"],
    "preserve_insertion_order": ["true", "false"],
    "TimeZone": ["'UTC'", "'Asia/Kolkata'"],
    "disabled_optimizers": [
        "''",
        "''",
        "'join_order,build_side_probe_side,statistics_propagation'",
    ],
}
MERGE_SQL = "CHECKPOINT db"


@dataclasses.dataclass
class Column:
    name: str  # Quoted.
    type: ColumnType
    expression: str


def convert_to_reference(sql):
    """Returns the statement for DuckDB's own tables, or None if they must not run it.

    Their pushed filters have defects too, so each condition becomes the element of a list.
    """
    if sql == MERGE_SQL or (sql.startswith("SET") and "TimeZone" not in sql):
        return None
    # Their DELETE and UPDATE omit some rows of a join.
    sql = re.sub(
        r"(?:USING|FROM) (\(SELECT id \+ 1 .*) WHERE id = next_id", r"WHERE [id IN \1][1]", sql
    )
    return sql.replace("/*[*/", "[").replace("/*][1]*/", "][1]")


def summarize_rows(query):
    return f"SELECT count(*), sum(hash(result::VARCHAR))::VARCHAR FROM ({query}) AS result"


class StatementGenerator:
    """Each table has the unique column `id` besides its random ones."""

    def __init__(self, seed):
        self.source = random.Random(seed)
        self.tables = {}
        self.next_id = 0
        self.first_ids = [0]  # Of each INSERT.

    def generate_statements(self, step_count):
        for table in ("t", "u"):
            yield from self.create_table(table)
        if self.source.random() < 0.15:
            yield from self.insert_rows("t", 2 * ROW_GROUP_ROW_COUNT + 1)
        changes = [self.insert_rows] * 5 + [self.update_rows, self.delete_rows] * 2
        changes += [self.add_column, self.rename_column, self.replace_table, self.copy_rows]
        for _ in range(step_count):
            table = self.source.choice("ttu")
            fraction = self.source.random()
            if fraction < 0.6:
                yield self.generate_query(table)
            elif fraction < 0.64:
                name = self.source.choice(list(SETTINGS))
                yield f"SET {name} = {self.source.choice(SETTINGS[name])}"
            elif fraction < 0.67:
                yield MERGE_SQL
            elif fraction < 0.7:
                yield "BEGIN"
                for _ in range(3):
                    yield from self.source.choice(changes[:9])(table)
                    yield self.generate_query(table)
                yield self.source.choice(["COMMIT", "COMMIT", "ROLLBACK"])
            else:
                yield from self.source.choice(changes)(table)
                yield summarize_rows(f"FROM {table}")

    def choose_name(self, table):
        used_names = {column.name for column in self.tables[table]}
        return self.source.choice(
            [f'"{name}"' for name in COLUMN_NAMES if f'"{name}"' not in used_names]
        )

    def append_column(self, table, column_type):
        expression = generate_expression(self.source, column_type)
        self.tables[table].append(Column(self.choose_name(table), column_type, expression))
        return self.tables[table][-1]

    def choose_id(self):
        near_id = self.source.choice(self.first_ids) + self.source.choice([0, 0, 1, 2048])
        return self.source.choice([near_id, self.source.randint(0, self.next_id)])

    def generate_constant(self, column):
        return column.expression.replace(ID, str(self.choose_id()))

    def create_table(self, table):
        self.tables[table] = []
        for index in range(self.source.randint(2, 4)):
            # The first columns of both tables have one type, for joins.
            is_shared = table == "u" and index == 0
            self.append_column(
                table, self.tables["t"][0].type if is_shared else generate_type(self.source)
            )
        columns = ", ".join(
            f"{column.name} {column.type.format_sql()}" for column in self.tables[table]
        )
        yield f"CREATE OR REPLACE TABLE {table} (id BIGINT NOT NULL, {columns})"
        yield from self.insert_rows(table)

    def insert_rows(self, table, row_count=None):
        first_id = self.next_id
        self.first_ids.append(first_id)
        self.next_id += row_count or self.source.choice(ROW_COUNTS)
        columns = [column for column in self.tables[table] if self.source.random() < 0.9]
        for column in columns:
            if self.source.random() < 0.2:
                column.expression = generate_expression(self.source, column.type)
        names = ", ".join(["id", *(column.name for column in columns)])
        values = ", ".join([ID, *(column.expression for column in columns)]).replace(ID, "range")
        ids = f"range({first_id}, {self.next_id})"
        yield f"INSERT INTO {table} ({names}) SELECT {values} FROM {ids}"

    def copy_rows(self, table):
        first_id = self.choose_id()
        yield (
            f"INSERT INTO {table} SELECT * REPLACE (id - {first_id} + {self.next_id} AS id) "
            f"FROM {table} WHERE id BETWEEN {first_id} AND {first_id + 2999} "
            f"AND {self.generate_condition(table)}"
        )
        self.next_id += 3000

    def update_rows(self, table):
        column = self.source.choice(self.tables[table])
        value = generate_expression(self.source, column.type).replace(ID, f"{table}.id")
        value = self.source.choice([value, value, "NULL", "DEFAULT"])
        selection = self.generate_selection(table, "FROM")
        # DuckDB's own tables skip the update to an equal value, such as from -0.0 to 0.0.
        if re.search("FLOAT|DOUBLE|INTERVAL", column.type.format_sql()):
            value = "NULL"
        elif value != "DEFAULT" and self.source.random() < 0.3:
            selection += f" AND {table}.{column.name} IS DISTINCT FROM {value}"
        yield f"UPDATE {table} SET {column.name} = {value} {selection}"

    def delete_rows(self, table):
        selection = self.generate_selection(table, "USING")
        yield f"DELETE FROM {table} {selection} AND {table}.id % {self.source.randint(1, 4)} = 0"

    def generate_selection(self, table, join_keyword):
        condition = self.generate_condition(table)
        if self.source.random() < 0.8:
            return f"WHERE {condition}"
        other = self.source.choice("tu")
        ids = f"SELECT id + 1 AS next_id FROM {other} WHERE {self.generate_condition(other)}"
        return f"{join_keyword} ({ids}) WHERE id = next_id AND {condition}"

    def add_column(self, table):
        if len(self.tables[table]) == len(COLUMN_NAMES) - 1:
            return
        column = self.append_column(table, generate_type(self.source))
        default = self.source.choice(
            ["", f" DEFAULT ({generate_literal(self.source, column.type)})"]
        )
        if column.type.children and re.search(
            "JSON|' '|'NULL'", column.type.format_sql() + default
        ):
            default = ""  # Some have no exact text, and are refused.
        yield f"ALTER TABLE {table} ADD COLUMN {column.name} {column.type.format_sql()}{default}"

    def rename_column(self, table):
        column = self.source.choice(self.tables[table])
        old_name, column.name = column.name, self.choose_name(table)
        yield f"ALTER TABLE {table} RENAME COLUMN {old_name} TO {column.name}"

    def replace_table(self, table):
        condition = f"id % 7 <> {self.source.randrange(9)}"
        yield f"CREATE OR REPLACE TABLE {table} AS FROM {table} WHERE {condition}"

    def generate_condition(self, table, depth=0):
        source = self.source
        if depth < 2 and source.random() < 0.25:
            left, right = (self.generate_condition(table, depth + 1) for _ in range(2))
            return source.choice([f"({left} AND {right})", f"({left} OR {right})", f"(NOT {left})"])
        if source.random() < 0.3:
            column = Column("id", ColumnType("BIGINT"), ID)
        else:
            column = source.choice(self.tables[table])
        operand, column_type = f"{table}.{column.name}", column.type
        constants = [self.generate_constant(column) for _ in range(3)]
        while column_type.kind == "STRUCT" and source.random() < 0.6:
            field, column_type = source.choice(list(column_type.children.items()))
            operand, *constants = (f"({value})['{field}']" for value in [operand, *constants])
        # DuckDB joins two inequalities into a BETWEEN, which rejects nested types.
        comparisons = EQUALITIES if depth > 0 and column_type.children else COMPARISONS
        first, second = (
            f"{operand} {source.choice(comparisons)} {value}" for value in constants[:2]
        )
        conditions = [first] * 4 + [
            f"{first} OR {second}",
            f"{operand} IS {source.choice(['', 'NOT '])}NULL",
            f"{operand} IN ({', '.join(constants)})",
        ]
        if column_type.kind == "VARCHAR":
            conditions.append(f"{operand} LIKE '{source.choice(['a%', 'abcdefgh_', '%1'])}'")
        return f"(/*[*/{source.choice(conditions)}/*][1]*/)"

    def generate_query(self, table):
        source = self.source
        other = source.choice("tu")
        first, second = (source.choice(self.tables[table]).name for _ in range(2))
        key, other_key = (self.tables[name][0].name for name in (table, other))
        rows = f"FROM {table} WHERE {self.generate_condition(table)}"
        other_rows = f"FROM {other} WHERE {self.generate_condition(other)}"
        join = source.choice(["", "LEFT", "FULL", "SEMI", "ANTI"]) + " JOIN"
        order = f"ORDER BY id {source.choice(['ASC', 'DESC'])} LIMIT {source.choice([1, 5, 3000])}"
        # No query returns a group's key, which may be any equal value, such as 0.0 or -0.0.
        grouping = source.choice(
            [
                f"{rows} GROUP BY {first}",
                f"{rows} GROUP BY {first}, {second}",
                f"FROM {table} GROUP BY {first}",
                f"FROM {table} GROUP BY {first} IS NULL, coalesce(nullif(id % 3, 0), 9)",
            ]
        )
        if source.random() < 0.15:
            return f"SELECT id, {first}::VARCHAR {rows} AND id % 97 < 3"
        return summarize_rows(
            source.choice(
                [
                    rows,
                    f"SELECT id, {first} {rows}",
                    f"SELECT count(*), count({first}), count(DISTINCT {second}) {rows}",
                    f"SELECT count(*), min(id) {grouping}",
                    f"{rows} {order}",
                    f"SELECT id, {second} FROM {table} ORDER BY {first}, id LIMIT 7",
                    f"SELECT id, count(*) OVER (PARTITION BY {first}) {rows}",
                    f"SELECT x FROM ({rows}) x {join} ({other_rows}) y ON x.id = y.id + 1",
                    f"SELECT x, y.id FROM {table} x JOIN ({other_rows} ORDER BY id LIMIT 3) y "
                    f"ON x.{key} = y.{other_key}",
                    f"{rows} AND id - 2 {source.choice(['', 'NOT '])}IN (SELECT id {other_rows})",
                    f"FROM {table} x WHERE EXISTS ({other_rows} AND {other}.id = x.id - 1)",
                    f"FROM {table} WHERE id >= (SELECT max(id) {other_rows})",
                    f"SELECT id, {key} {rows} UNION ALL SELECT id, {other_key} {other_rows}",
                ]
            )
        )
