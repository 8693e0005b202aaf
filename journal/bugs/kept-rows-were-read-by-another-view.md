# Kept rows were read by another view of the same name

**Who found it.** An independent check of the clients.

**How it showed.** A view was revoked and dropped, and a view for servers took its name. A column of the phone's kept rows turned to `NULL`.

**Cause.** Both views had one edition, so the phone took up the new definition at once, though its role could not read it.

**Fix.** A definition that takes the view from any of its readers waits for a whole download, as one with other limits does. None comes unless the role may read the view.

**Test.** The case `dropped-views-last-rows-change-when-its-name-is-used-again`.

**Cost.** The phone compiles the earlier file too when it opens.

**Not covered.** A subscription does not know its role. So if it is the token that lost the right, and no file takes it from anyone, the kept rows still follow a change within their edition.
