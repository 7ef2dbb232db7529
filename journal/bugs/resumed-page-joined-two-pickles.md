# A page of items that resumed after a break joined two different pickles
- **Found by:** an independent model tester, at b040fc4 (`reset_tears_a_page_of_items`).
- **How it showed:** 8 to 20 of 400 shots were wrong, with no error, when connections broke while items that hold sets travelled.
- **Cause:** the driver pickles a page or an answer anew for each request, and sent it from the node's offset. Only the length was compared.
- **Fix:** a request that resumes carries the digest of the bytes that it has. If the new making begins otherwise, or has another length, the transfer starts again. A stream that ends early is an error.
- **Cost:** two requests have one more field. A page whose bytes differ each time has to cross in one connection.
- **Test:** `tests/wire/test_resumed_values.py`
