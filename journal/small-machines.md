# 48 machines of one core

**The question.** A whole copy of 300 million edges now takes 1.7 GB. Does it fit a 4 GB machine that also holds replicas, and is fitting enough for 15,000 queries a second within 40 ms?
One large machine cannot say: its processes share a page cache, its packets cost a tenth of these machines', and its cores are all alike.
