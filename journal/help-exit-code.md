# An id that starts with `-h` exited with 0

Found by an independent model.

`check -h3x9Qw user:stranger` printed the help and exited with 0, which means allowed. `revoke` and `delete` did the same, which means saved. One in 4,096 base64url ids starts that way.
clap reads such an id as a cluster of short flags and stops at `-h`, and `main` exited with 0 for every request for help.

## Options

| Option | Verdict |
| --- | --- |
| Remove `-h` | `check --help user:x` still exits with 0, and that is a valid id too. |
| Let ids start with a hyphen | A mistyped option becomes an id, and a revocation of it exits with 0. |
| **Exit with 0 only if the line is names of subcommands and the flag** | Chosen. Otherwise the help goes to standard error, and the exit code is 2. |

Such ids work after `--`, which the manual now says. `delete -h` is both a request for help and the deletion of the id `-h`, and stays the former.

## Test

`help_exits_with_0_only_without_operands` fails on 0b3306c.

## Cost

`cluster up --dir x --help` still prints the help, but exits with 2.
