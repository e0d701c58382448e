# Three more ways in which a swap lost rows

**Found by** a tester of the core (a model), after [the first](overtaken-copy-swaps-in.md). Each takes only plain use. c6ed313f has all three.

| How it showed | Cause | Fix |
|---|---|---|
| A swap was taken back, the feeds went on, and its second try was accepted. | The first try had ended the link. | A table that takes a name back counts as a copy of its holder, from when it lost the name. That guards the way back too. |
| A copy of a copy lacked a row, and was swapped in. | It inherited the first copy's link as of its own end, after a catch-up that it had not read. | It inherits from the state in which it began. If that is later than its watermark, and the table has later rows, it inherits watermark 0. |
| Two connections copied a half each, and a row that came between their reads was lost. | No part lowered a link, and the later one raised it. | A query notes a change, and not a value. A part lowers the link, and a catch-up raises it only from where it began. Each is stored on the premise that the link is unchanged, or tried again. |

The tester of these fixes (a model) found two more, which c6ed313f has too.

| How it showed | Cause | Fix |
|---|---|---|
| A table's second swap through the name `next` was not checked at all. | The table had been made as `next`, so its new copy seemed to take its name at once, which ended the link. | A link ends only if its source is dropped, or still had that name when the copy was made. Asking for both renames in one transaction had left the links of other swaps behind, which refused later ones. |
| Merging a side table twice counted as a catch-up with that table's source. | Any repeated read raised the inherited links. | It does so only if the side table has caught up since the last read. |

**A fill that fails at its commit** leaves its link, and the swap's hint then asked only for the later rows. For a copy without rows it now asks for all. A table that was never filled may still be swapped in, as an empty one may.
Storing a link at 0 until its rows are stored would not do: a part cannot raise it without knowing of the others.

**Not chosen.** Keeping a link until a table is dropped. An old table whose retention has run could then not be dropped.

**Cost.** If the copy is made after its source has left the name, dropping the old table is checked again. Taking a swap back needs a catch-up once the feeds have gone on, or `winnow.check_copies = off`. If two tables exchange their names after such a catch-up, its rows count as new, and the way back is refused. So do rows that were copied after the name had moved.

**Tests.** `SwappedCopyTest.aTableThatTakesItsNameBack…`, `aCopyOfACopyGetsNoCredit…`, `aCopyInParts…` and `aCatchUpDoesNotMakeUp…`.
