"""A Cargo target runner. Usage: record_program.py OUTPUT_PATH PROGRAM ARGUMENT...

Appends a test program's command, directory and environment to OUTPUT_PATH as a line of JSON.
"""

import json
import os
import sys
from pathlib import Path

output_path, *command = sys.argv[1:]
if Path(command[0]).parent.name != "deps":
    # A doctest's program is deleted after this call, so it runs now.
    os.execv(command[0], command)
with open(output_path, "a") as output:
    record = {"command": command, "directory": os.getcwd(), "environment": dict(os.environ)}
    print(json.dumps(record), file=output)
