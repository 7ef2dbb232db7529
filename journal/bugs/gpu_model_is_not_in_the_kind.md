# A job's bits could follow the model of GPU that mapped each item
- **Found by:** reading (K10).
- **How it showed:** With a made-up `nvidia-smi`, one job ran on two models. No two real models were to be had.
- **Cause:** A node's kind left its GPUs out.
- **Fix:** A node with GPUs asks `nvidia-smi` for their models as it starts. They are part of its kind for a job with `gpus_per_worker`.
- **Cost:** Such a job uses one model's nodes, and no longer prefers the caller's instruction sets. Two models in one machine are not kept apart.
- **Test:** `tests/nodes/test_gpus.py::test_a_job_with_gpus_keeps_to_one_model_of_them`
