import { sqliteFile } from "./processes.js";
import { testRecalls } from "./recalling.js";

testRecalls(sqliteFile);
