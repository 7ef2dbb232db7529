# The saved items' outputs stayed in the folder that a link used to lead to
- **Found by:** an independent model tester (`output_link_leads_to_a_new_folder`).
- **How it showed:** Each run made a dated folder and pointed `latest` at it. After a kill the script found 64 of 96 outputs there, with no error.
- **Cause:** An output was recorded only by its real path, where it was still as the item had left it.
- **Fix:** A save also says where the name that led to each output's folder ended. If it ends there on no node now, the call starts afresh and names the link. Logs, files that items overwrite and removed work files do not count.
- **Cost:** A script that points the link at a new folder in each run never resumes, like one that gives `fn` the dated name.
- **Test:** `tests/checkpoints/test_evidence.py::test_outputs_are_written_again_where_their_link_now_leads`
