# A job's source, typed questions, and no upward imports

A review counted 39 attributes of `PackedJob` that thirteen files of the driver read, and about 40 kinds of untyped question, half of them dispatched by `getattr`.
A repair had to pack a job of `bytes` over `range(1)`, and overwrite its fields. A call that stands on the last one's job, or a job with no live caller, would have had to do the same.
All of this was meant to change no behaviour, and none of it was timed.

## Questions

A question is a frozen class that names its answer's type (`_shipping/pack/questions`). `ask(question)` gives that type, and `question.reply(answer)` takes it, so mypy checks both ends.
A table of handlers by class was not tried: mypy cannot relate a dict's key to its value, and it does narrow a `match`.

The answers fell into two groups. `Answers` needs the inputs. `LiveAnswers` needs only the caller's machine and what workers have told, so a repair has one of its own.
A question that neither knows raises. For the inputs, a repair answers a new question with what there was. **That is safe only because its digests are compared.** A source that does not compare must refuse.

## Source and recipient

One protocol for all that the driver read would have made a repair fake the last step again. So there are two (`_driver/source`), and a repair has no recipient.
`Receiver` needs neither: a `Taker` says what it has saved, and a merger hands over its own way to encode an operand.
Before a launch, `Cluster` still reads a `PackedJob` directly, to make the `Admit`. A launch is a source, an `Admit` and a policy.

The fake had hidden two faults. A crash in a repair looked its item up in `range(1)`, which gave an `IndexError` for any item but the first.
And the names in type hints were worked out from the fake's inputs. They are now part of the recipe.

## The last upward imports

| Import | Cure |
|---|---|
| A node staged boxes with code of `out=`, and a call took `Expected` from there | Both modules were shared, and moved down: `_engine/partials/staging`, `_ops/wanted` |
| A node read a checkpoint's evidence | It is handed an `Inspector`, by `_node` |
| The fold used the tracer | It is handed a `WriteGuard`. The default refuses to run the code, so a caller that forgets it lets no write through. |
| `serial_map_reduce` joined the two | It lies above both, in `_serial` |
| `_system` had the socket of `treefold run` | `_launch/callers` |

The first attempt passed the guard in the place of `check_op`. That was wrong: an `op` that compares objects is run on copies even with `check_op=False`.
