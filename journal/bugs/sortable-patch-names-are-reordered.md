# Patches named in hexadecimal were reordered

Status: fixed

- **Found by** tests of the fixes for plain use.
- **How it showed.** 0009 applied after 000a, and a deleted dose came back. Release 0.4.0 was right. Numbered zips of patches were still in the order of text.
- **Cause.** [A fix](numbered-patches-apply-out-of-order.md) took every run of digits for a number, and knew patches by their ending alone.
- **Fix.** `NameOrder` judges the whole list: counters go by number, names of one length as text, and a folder with two likely orders is refused.
- **Test.** `PatchOrderTest`.
