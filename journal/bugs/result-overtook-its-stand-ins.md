# A result overtook the list of its stand-ins

In seed 108002392 a result held `on_error`'s value for item 0, and the report did not list it.

Two nodes had been dealt the item. The round told the second to fetch it from the first, and to merge it. The second mapped it too, and merged its own value.
Its statuses, which told of that stand-in, did not reach the driver in time. Its piece did, through the first node.

| Option | Verdict |
|---|---|
| The driver refuses a value whose makers it has not heard of | Not built. It has three ways to take a value, and a maker may never be heard again. |
| A node withholds such pieces only during a round | Not built. A peer can fetch a piece before the round's orders reach its holder. |
| **A node serves no piece until the driver has acknowledged its stand-ins** | Built. Leaving nodes already kept that rule. Each status with stand-ins now costs one more message of orders. Its time was not measured. |

A second reader then recorded 907 calls under 152 faults. The 174 with stand-ins had exact lists and bits, and none hung.
One job, whose only survivor was sick, returned nothing but listed stand-ins. The manual had lost the qualifier that such a job fails only if its failures are retried ones.
The reader also saw, but did not reproduce, that a node could miss a striped round while it withholds a copied piece. That would cost one round's patience.
