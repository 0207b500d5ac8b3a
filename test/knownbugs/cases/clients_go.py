"""Builds a program with the unmodified Go SDK."""

from sdk_runner import run_command


def build_go_program(cluster, source):
    directory = cluster.directory / "go"
    directory.mkdir()
    (directory / "main.go").write_text(source)
    (directory / "go.mod").write_text(
        "module program\n\ngo 1.24\n\nrequire github.com/milvus-io/milvus/client/v2 v2.6.2\n"
    )
    run_command(["go", "build", "-mod=mod", "-o", "program", "."], directory)
    return directory / "program"
