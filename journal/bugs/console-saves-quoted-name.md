# The console saved under another name than it then counted

**Problem.** The editor needs quotes around `bought shoes`. Typed into the save dialog, they became part of a second tag's name, and the message was `Saved 55,863 users as "bought shoes"`.
That text in the editor counted the old tag, so the analyst exported the wrong audience.

| Option | Verdict |
|---|---|
| Refuse names with quotes | `12" vinyl` is a valid tag |
| Require the editor's syntax | A plain `spring sale` has always worked |
| **Read one complete quoted name as the editor does, anything else literally; report the name as the editor needs it** | The text in the message always counts the saved tag |

**Test.** `console.test.js`, in Chromium: "saves under the name that the same text counts, and reports that text".
