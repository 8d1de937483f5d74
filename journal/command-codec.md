# Deriving the command codec

## Problem

A new command needed edits in the log codec (twice), the wire codec (twice), the SBE schema, the validator, the access policy and
`ShardState`. Two of the `instanceof` chains ended in a cast, so the compiler found no omission. Each control command was also
encoded twice per entry.

## Options

| Option | Result |
| --- | --- |
| SBE for the log too | Not built. Its header and length prefixes differ from the stored layouts, so types 0 to 9 would have kept their codec |
| An annotation processor | Not built. It needs a module and a build step, for commands that are rare |
| A layout derived from the record's components | Chosen |

All ten stored layouts turned out to follow one rule: numbers as int64, then the lengths of all arrays but the last, then the arrays.
The one exception, a checkpoint's `readIndex`, is marked as unlogged. `CommandBodyTest` pins the bytes. Reflection is off the
commit path, because an Append's body is its batch.

Java 17 has no pattern switch, so apply switches on `CommandType`, and a missing case does not compile. A visitor would avoid the
casts at the price of two more declarations per command.
