#!/usr/bin/env python3
"""Apply each naive variant of the saved state in turn, and require that a test fails.

Run it from the repository's root. It changes no file: the compiler reads each mutation through an overlay.
"""

import json
import pathlib
import subprocess
import sys
import tempfile
from typing import NamedTuple


class Mutation(NamedTuple):
    """Replacements of text in files below internal/, and the tests of which one must fail."""

    name: str
    replacements: list[tuple[str, str, str]]
    tests: str


MUTATIONS = [
    Mutation("continue the file's generation", [
        ("catalog/control/members.go", "max(shard.Generation+1, wire.Generation(unixSeconds))", "shard.Generation"),
    ], "TestPowerCut"),
    Mutation("start from the first disk that returns", [
        ("catalog/control/members.go", "\tif v.isStopped(id) {", "\tif len(v.listSuccessors(id)) > 1 {"),
    ], "TestNewestDisk"),
    Mutation("end a purge before it is saved", [
        ("catalog/control/purges.go", " || v.mayLackSavedPurge(holder, purge)", ""),
    ], "TestConfirmedPurge"),
    Mutation("purge only what is in use", [
        ("broker/recorded_purges.go", "pending.state.PurgeArchive(pattern)", "_ = pattern"),
    ], "TestConfirmedPurge"),
    Mutation("use a file from before an ended purge", [
        ("broker/assignment.go", "b.discardUnpurged(table)", ""),
    ], "TestDiskThatIsRolledBack"),
    Mutation("inherit from a former member's file", [
        ("catalog/control/saved.go", "len(members) == 0 && ", ""),
        ("broker/loading.go", "case isOnRecord || ", "case true || isOnRecord || "),
    ], "TestFileOfAFormerMember"),
    Mutation("trust the stop of any generation", [
        ("broker/topic/restart.go", ".end.Generation == s.config.StoppedGeneration", ".end.Generation != 0"),
    ], "TestGenerationThatWasNeverSaved"),
    Mutation("trust the stop of a backup", [
        ("broker/loading.go", "s.state.ForgetStop()", "_ = s"),
    ], "TestRestoredBackup"),
    Mutation("use a record without its checksum", [
        ("broker/saved/format.go", "checksum == computeChecksum(", "checksum|1 != 0&computeChecksum("),
    ], "TestDamagedFiles"),
    Mutation("resume a saved session as complete", [
        ("broker/topic/inheritance.go", "if mayLackWrites {", "if mayLackWrites && false {"),
    ], "TestPowerCutKeepsTheSavedState"),
    Mutation("let a replica wait for the disk", [
        ("broker/saving.go", "\tv.store.IsFinishing =",
         "\tif b.shards[0] != nil && v.store.GetError() != nil {\n\t\tb.shards[0].group.PauseApply()\n\t}\n"
         "\tv.store.IsFinishing ="),
    ], "TestBadDisks"),
    Mutation("report a restart to a reader that is behind", [
        ("broker/topic/restart.go", "case missedGeneration == 0:", "case true:"),
    ], "TestTwoShutdowns"),
    Mutation("reject a dead letter of the file's own generation", [
        ("broker/topic/inheritance.go", "deadLetters.InheritEntry(", "deadLetters.ReadEntry("),
    ], "TestHeirOfAFile"),
    Mutation("forget the last ID of loaded dead letters", [
        ("broker/deadletter/encoding.go", "if letter.ID.Epoch == lastID.Epoch {", "if false {"),
    ], "TestHeirOfAFile"),
]


def is_detected(mutation: Mutation, directory: pathlib.Path) -> bool:
    """Return whether a test fails. A mutation that does not compile is not detected."""
    overlay = {}
    for index, (name, old, new) in enumerate(mutation.replacements):
        path = pathlib.Path("internal", name).resolve()
        source = path.read_text()
        if old not in source:
            raise ValueError(f"{name} lacks {old!r}")
        overlay[str(path)] = str(directory / f"{index}.go")
        (directory / f"{index}.go").write_text(source.replace(old, new, 1))
    (directory / "overlay.json").write_text(json.dumps({"Replace": overlay}))
    packages = ["./internal/testing/sim", "./internal/broker/topic"]
    command = ["go", "test", "-vet=off", "-overlay", str(directory / "overlay.json"), *packages, "-run", mutation.tests]
    return "--- FAIL" in subprocess.run(command, capture_output=True, text=True, check=False).stdout


def main() -> int:
    """Print each result, and return 1 if a mutation passes its tests."""
    missed_count = 0
    for mutation in MUTATIONS:
        with tempfile.TemporaryDirectory() as directory:
            has_failed = is_detected(mutation, pathlib.Path(directory))
        print("detected" if has_failed else "MISSED  ", mutation.name, flush=True)
        missed_count += not has_failed
    return min(missed_count, 1)


if __name__ == "__main__":
    sys.exit(main())
