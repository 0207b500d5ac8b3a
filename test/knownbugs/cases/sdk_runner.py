"""Runs a program with the unmodified Node or Java SDK, and returns the JSON value on its last line of output.
MILVUS_NODE_MODULES and MILVUS_JAVA_LIBRARIES may name installed SDKs; otherwise npm or mvn installs one."""

import json
import os
import subprocess

MAVEN_PROJECT = """<project><modelVersion>4.0.0</modelVersion><groupId>test</groupId><artifactId>test</artifactId><version>1</version>
<dependencies><dependency><groupId>io.milvus</groupId><artifactId>milvus-sdk-java</artifactId><version>2.6.13</version></dependency>
<dependency><groupId>org.slf4j</groupId><artifactId>slf4j-api</artifactId><version>1.7.36</version></dependency></dependencies></project>"""


def run_command(command, working_directory, **environment):
    result = subprocess.run(
        list(map(str, command)),
        cwd=working_directory,
        env=os.environ | environment,
        check=False,
        capture_output=True,
        text=True,
        timeout=1800,
    )
    if result.returncode:
        raise RuntimeError(
            f"{command[0]} exited with status {result.returncode}: {result.stdout[-500:]} {result.stderr[-1500:]}"
        )
    return result.stdout


def run_node_program(cluster, source, *arguments):
    if not (module_directory := os.environ.get("MILVUS_NODE_MODULES")):
        run_command(
            [
                "npm",
                "install",
                "--ignore-scripts",
                "--prefix",
                ".",
                "@zilliz/milvus2-sdk-node@2.6.17",
            ],
            cluster.directory,
        )
        module_directory = str(cluster.directory / "node_modules")
    (cluster.directory / "program.cjs").write_text(source)
    output = run_command(
        ["node", "program.cjs", f"127.0.0.1:{cluster.base_port}", *arguments],
        cluster.directory,
        NODE_PATH=module_directory,
    )
    return json.loads(output.splitlines()[-1])


def run_java_program(cluster, source, *arguments):
    if not (library_directory := os.environ.get("MILVUS_JAVA_LIBRARIES")):
        (cluster.directory / "pom.xml").write_text(MAVEN_PROJECT)
        run_command(
            [
                "mvn",
                "-q",
                "dependency:copy-dependencies",
                "-DoutputDirectory=libraries",
            ],
            cluster.directory,
        )
        library_directory = "libraries"
    (cluster.directory / "Program.java").write_text(source)
    output = run_command(
        [
            "java",
            "-cp",
            f"{library_directory}/*",
            "Program.java",
            f"http://127.0.0.1:{cluster.base_port}",
            *arguments,
        ],
        cluster.directory,
    )
    return json.loads(output.splitlines()[-1])
