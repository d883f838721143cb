# The engine at full size

**The question.** With a machine for each node and the outer links capped, which rate holds within 1.3 s, and what gives out first: the largest firm's gateway, the saving of its tables, the nodes' pace or the links? One machine cannot say, since all of those share its cores.
