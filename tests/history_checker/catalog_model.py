"""The effects of mutations, as docs/http-api.md specifies them."""

from typing import NamedTuple


class Part(NamedTuple):
    """Before the commit, `version` is an index into the outcome's parts, or None in a snapshot."""

    version: str
    files: dict
    attributes: dict


def get_mutated_namespaces(mutation):
    source, target = mutation["namespace"], mutation.get("to_namespace", mutation["namespace"])
    return [target] if mutation["type"] in ("clone", "snapshot") else [source, target]


def concatenate_files(parts):
    files = {}
    for part in parts:
        for path, pieces in part.files.items():
            files[path] = files.get(path, ()) + pieces
    return files


def apply_mutations(state, mutations):
    """Returns (new state, bound keys, None), or (None, None, (reason, mutation_index))."""
    state, bound = dict(state), []
    for index, mutation in enumerate(mutations):
        kind, namespace = mutation["type"], mutation["namespace"]
        key, target = (
            (namespace, mutation.get("name")),
            (mutation.get("to_namespace", namespace), mutation.get("to_name")),
        )
        if kind == "drop":
            state = {
                key: part
                for key, part in state.items()
                if key[0] != namespace or not key[1].startswith(mutation.get("prefix") or "")
            }
            continue
        if kind == "snapshot":
            if any(key[0] == target[0] for key in state):
                return None, None, ("already_exists", index)
            state |= {
                (target[0], key[1]): part._replace(version=None)
                for key, part in state.items()
                if key[0] == namespace
            }
            continue
        if kind in ("rename_namespace", "exchange_namespaces"):  # No rename has a full target.
            targets = {namespace: target[0], target[0]: namespace}
            state = {
                (targets.get(source, source), name): (
                    part._replace(version=None) if source in targets else part
                )
                for (source, name), part in state.items()
            }
            continue
        sources = []
        for source in mutation.get(
            "sources", [] if kind == "put" and "if_version" not in mutation else [mutation]
        ):
            part = state.get((namespace, source["name"]))
            if part is None and mutation.get("ignore_missing"):
                continue
            if part is None or source.get("if_version", part.version) != part.version:
                return None, None, ("not_found" if part is None else "version_mismatch", index)
            sources.append(part)
            if kind in ("remove", "concatenate"):
                del state[namespace, source["name"]]
        if kind in ("remove", "require"):
            continue
        target = key if kind == "put" else target
        if target in state and not mutation.get("overwrite") and not (kind == "put" and sources):
            return None, None, ("already_exists", index)
        files = concatenate_files(sources) if kind != "put" else {}
        if kind == "rename":
            del state[key]
        state[target] = Part(
            len(bound),
            files | mutation.get("files", {}),
            mutation.get("attributes", sources[0].attributes if kind != "put" else {}),
        )
        bound.append(target)
    return state, bound, None
