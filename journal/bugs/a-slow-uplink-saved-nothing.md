# A slow uplink saved no large value
- **Found by:** an independent model tester, at 9f12bb3f.
- **How it showed:** At 17 Mbit/s, 100 MiB were not saved in 100 s.
- **Cause:** Twelve parts shared the link, and all timed out together.
- **Fix:** Before its first large upload a client times one part, and sends as many at once as take 15 s. After a timeout it sends one at a time.
- **Not done:** Going one at a time only after a failed try was the first fix. It still had saved nothing after 100 s.
- **Cost:** 8 MiB more, once for each process.
- **Test:** `tests/storage/test_places.py::test_parts_that_would_time_out_together_are_sent_in_turn`
